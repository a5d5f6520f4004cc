# A foothold during the copy of a witness's log aborted the replica

`core2-13-foothold-during-a-witness-copy-aborts`. An outside tester (a model) found it on real processes.

**How it showed.** C took a foothold while it copied a better log, and then appended an entry below its commit.

**Cause.** The copy's own window survived the foothold, as it did [a snapshot](core-6-snapshot-during-a-witness-copy-aborts.md).

**Fix.** The same: there is one window. The bug's script can no longer tell, and says that C took no foothold. Its C only restarts, so it
has a proof and copies nothing, and it was the copy's repairs that made it take the foothold.

**Test.** `protocol.Unproven.ACopyOfAWitnessesLogGivesWayToAJumpOfTheCommit`.
