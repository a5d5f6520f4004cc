# A snapshot during the copy of a witness's log aborted the replica

`core-6-snapshot-during-a-witness-copy-aborts`. An outside tester (a model) found it on real processes.

**How it showed.** A hollow replica installed its snapshot while it copied a better log, and then appended an entry below its commit.

**Cause.** The copy had a second `Follower`, whose window nobody dropped when the log moved.

**Fix.** The node's one follower now makes the copy, so whatever moves the log drops its window, and with it what it had matched. Only a
replica with no [proof](../proof-in-memory.md) copies at all.

**Test.** `protocol.Unproven.ACopyOfAWitnessesLogGivesWayToAJumpOfTheCommit` and `sim.Seeds/Rollbacks.CopyAWitnessWhoseLogIsTrimmed`.
