# A witness with slow syncs was taken for hung

`core-2-a-witness-with-slow-syncs-is-taken-for-hung`. An outside tester (a model) found it on real processes.

**How it showed.** D and E started with syncs of 1.2 s. A, B and the rolled-back C sold their seat again before they served.

**Cause.** A starting replica was awaited only while its process's counters moved, and a sync moves none.

**Fix.** [One rule](../proof-in-memory.md): C waits for a third answer however long it takes. `Starting` and the guess at progress are
deleted.

**Test.** `scenarios.rollback.a_restored_volume_waits_for_a_witness`, in which D and E say nothing at all, and
`sim.Seeds/Rollbacks.LoseNothingWhenTheWitnessesAreSlowToStart`, now with silent starts.
