# A machine that was suspended decided the time

`sale4-1-paused-machine-decides-the-time`

**Found by.** An outside tester (a model), in this release's own fixes.

**How it showed.** In a group of three with one down, a machine lost 14 s by both its clocks, and a closed sale sold.

**Cause.** The leader took the clock that was nearest to any reckoning, so the wrong machine vouched for itself.

**Fix.** Only the latest reckoning counts, since suspension only loses time. It stays undecidable if every other running replica has restarted since the suspension: they then have their reckoning from it.

**Test.** `protocol.Consensus.AMachineThatWasSuspendedDoesNotVouchForItsOwnClock`.
