# A hand-over never finished with slow syncs

`core-4-hand-over-never-finishes-with-slow-syncs`. An outside tester (a model) found it on real processes.

**How it showed.** With syncs of 280 ms and any steady load, `hand-over` and `replace` gave up after 10 s.

**Cause.** The leader stopped ordering for one election timeout, however long the heir needed to sync the log.

**Fix.** The pause follows the group's pace. The heir gets as long again as the quorum took to sync the log, plus a round trip and an
election timeout. Until the quorum has, the last commit's time stands in for that. The leader's own hand-overs use the same code.

**Cost.** Where commits are slow, an heir that hangs stops ordering for up to two commits longer. With quick disks nothing changes.

**A far heir.** Under load, `--to` a replica much farther than the quorum still gave up. Waiting for that heir's own round trips was not enough:
it stood, but its voters timed out before they heard it lead, and elected another. So a voter now also waits for its round trip to the candidate, and the
pause counts as no overload. At 245 ms each way sales pause for 1.5 s. An heir whose syncs are much slower is still given up, since it would pass the lead on at once.

**Test.** `sim.Pace.AHandOverWaitsFor*` failed before. `AnHeirWhoseDiskHangs` guards the cost. `AHandOverReachesAReplicaMuchFarther` failed before too.
