# A machine that was suspended decided the time

`sale4-1-paused-machine-decides-the-time`

**Found by.** An outside tester (a model), in this release's own fixes.

**How it showed.** In a group of three with one down, a machine lost 14 s by both its clocks, and a closed sale sold.

**Cause.** The leader took the clock that was nearest to any reckoning, so the wrong machine vouched for itself.

**Fix.** Reckonings that are over 5 s apart decide nothing, and a bare majority then waits for its clocks or another replica. It can still be misled if every other running replica has restarted since the suspension, and so has its reckoning from that machine.

**Test.** `protocol.Clocks.AMachineThatIsWrongByBothOfItsClocksDoesNotVouchForItself`.
