# A rolled-back machine sold a seat twice

`history-known-1-rolled-back-machine-sells-a-seat-twice`. The manual admitted it, and an outside tester (a model) showed it on real
processes.

**How it showed.** C, D and E confirmed a sale. C was restored with its mark and met only A and B, who sold the seat again.

**Cause.** Probation ended by a timeout, so that any three could go on.

**Fix.** [One rule](../proof-in-memory.md): without a proof in its machine's memory, C waits for three others. A rebooted replica therefore
waits while two others are away.

**Test.** `scenarios.rollback.a_restored_volume_waits_for_a_witness`, the same for a machine, and
`sim.Seeds/Rollbacks.WaitForAWitnessHoweverLongItTakes`.
