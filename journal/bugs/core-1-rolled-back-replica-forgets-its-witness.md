# A rolled-back replica forgot its witness

`core-1-rolled-back-replica-forgets-its-witness`. An outside tester (a model) found it on real processes.

**How it showed.** C heard D for a moment. Half a second after D died, C helped to elect a log without D's sale.

**Cause.** Having heard enough lasted for good, but a witness's log counted only for two election timeouts.

**Fix.** [One rule](../proof-in-memory.md): the witnesses' logs set a floor that no timer lowers. If D dies before anyone has its log, the
group waits.

**Test.** `sim.Seeds/Rollbacks.RememberAWitnessThatDiesOnceItIsHeard` and `protocol.Unproven.VotesByTheLogsOfThree`.
