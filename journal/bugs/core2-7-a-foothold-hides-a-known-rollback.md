# A foothold hid a known rollback

`core2-7-a-foothold-hides-a-known-rollback`. An outside tester (a model) found it on real processes.

**How it showed.** C knew that it was rolled back, took a foothold past its peers' receipts, and at its next start knew nothing.

**Cause.** Its knowledge rested on its log staying short, and the foothold's handler did not ask.

**Fix.** [One rule](../proof-in-memory.md): C has no proof until it has caught up, however long its log. It also takes no foothold before it
has heard its witnesses.

**Test.** `storage.Proofs.ComeBackOnlyAtTheReplicasWord`, `sim.Seeds/Rollbacks.RememberAWitnessThatDiesOnceItIsHeard` and the second start
in `scenarios.rollback`.
