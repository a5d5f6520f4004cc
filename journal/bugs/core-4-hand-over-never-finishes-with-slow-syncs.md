# A hand-over never finished with slow syncs

`core-4-hand-over-never-finishes-with-slow-syncs`. An outside tester (a model) found it on real processes.

**How it showed.** With syncs of 280 ms and any steady load, `hand-over` and `replace` gave up after 10 s.

**Cause.** The leader stopped ordering for one election timeout, however long the heir needed to sync the log.

**Fix.** The pause follows the group's pace. The heir gets as long again as the quorum took to sync the log, plus a round trip and an
election timeout. Until the quorum has, the last commit's time stands in for that. The leader's own hand-overs use the same code.

**Cost.** Where commits are slow, an heir that hangs stops ordering for up to two commits longer. With quick disks nothing changes.

**Left open.** Under load, `--to` a replica much farther or slower than the quorum still gives up. I tried waiting for that heir's own
round trip. At 200 ms each way it then stood, but its voters timed out before they heard it lead, and elected another. Each try
cost two elections, which is worse than giving up.

**Test.** `sim.Pace.AHandOverWaitsFor*` failed before. `AnHeirWhoseDiskHangs` guards the cost. `sim.KnownIssues.UnderLoadNoHandOver` shows what is open.
