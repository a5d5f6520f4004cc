# A loss was silent after a hollow quorum

`core-5-loss-is-silent-after-a-hollow-quorum`. An outside tester (a model) found it on real processes.

**How it showed.** Sales that C, D and E confirmed while C was hollow were lost in C's rollback. D and E then overwrote them as an
uncommitted tail.

**Cause.** Only the solid commit was recorded, and that stands still while the quorum needs a hollow replica.

**Fix.** [One rule](../proof-in-memory.md) prevents this loss, but a machine that is restored with its memory can still cause it. So each
replica now records its real commit too, as its own receipt, and restarts with it. It also does so, after 2 s, behind an entry that cannot
commit. That costs a hollow quorum the same small records that a whole one writes.

**Test.** `sim.Seeds/Rollbacks.WithNoWitnessStopTheGroupThoughTheQuorumNeededAHollowReplica`.
