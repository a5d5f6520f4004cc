# Originals ignored a peer's sale if their copies had begun no line

An outside tester (a model) found it, with the script `calloff-1`.

**How it showed.** Copies that were vouched for with `--vacated` sold a seat with one peer, and were lost. The originals overruled them, and elected a log without that sale although the peer ran. The group diverged, or the seat sold twice.

**Cause.** The [rule for elections](calling-a-move-off-can-split-the-history.md) went by a missing deed. Such copies begin a stay but no line, so no deed was missing.

**Fix.** The rule now holds for all files that have been told that they were left behind. The line that they begin next gets a [claim](a-restart-forgets-an-overruling.md), as in the other case.

**Cost.** A copy that is vouched for again because its original had booted also waits for a silent voter with a better log.

**Test.** `Stays.AVouchAlsoOverrulesASuccessorThatBeganNoLine`.
