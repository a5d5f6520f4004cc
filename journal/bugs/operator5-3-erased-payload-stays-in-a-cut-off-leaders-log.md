# An erased payload stayed in the log of a leader that was cut off

An outside tester (a model) found it on real processes, as `operator5-3-erased-payload-stays-in-a-cut-off-leaders-log`.

**How it showed.** A late retry of an erased purchase, or a first try for an event that had moved, reached a leader that could not commit it. The payload was still in its segments minutes later.

**Cause.** Only a request that was applied could ask for a wipe, and a truncated one never is.

**Fix.** A replica wipes its log once it has given up any uncommitted request, by a truncation, a snapshot or a foothold.

**Cost.** That is one wipe, in the background, on a replica that comes out of an election with a tail, even if nothing was ever erased. It cannot tell, since the erasure may be another group's.

**Test.** `protocol.Eraser.WipesRequestsThatWereTruncatedAndSoNeverApplied`.
