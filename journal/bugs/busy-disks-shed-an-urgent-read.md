# Busy disks shed an urgent read, and ended an export

An outside reviewer (a model) found it in 0.3.0.

**How it showed.** By reading. A gateway reads an amended event's manifest from the disk before it can sell, and reads of old orders could get that read shed. One shed page also ended `event export` and `changes`.

**Cause.** A client shed any read at its third refusal, urgent or not. The commands took a shed page for a failure.

**Fix.** An urgent read is tried until its deadline. The commands ask for a shed page again every 200 ms, until `--timeout`. Marking their pages urgent was rejected, since exports would then compete with purchases.

**Test.** `channel.OneWrite.IsFollowedByAnUrgentReadThatBusyDisksDoNotShed` and `scenarios.shed_pages.*`.
