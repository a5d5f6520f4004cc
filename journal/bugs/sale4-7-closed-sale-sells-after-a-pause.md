# A leader that woke from a pause sold after the close

`sale4-7-closed-sale-sells-after-a-pause`

**Found by.** An outside tester (a model), while attacking the fix of log time.

**How it showed.** With every clock right and a minority down, a hold was granted at a log time up to 5.6 s old. d131133 did the same.

**Cause.** A status that had waited in the socket gave a peer's old clock as its present one. And the first version of the reckoning left out the leader's own.

**Fix.** The leader's own reckoning counts, and the clock that is nearest to the latest reckoning decides even when all are close.

**Test.** `sim.Seeds/WrongClocks.AreNotMadeOfTheOnlyPeersLastStatus`. The first test, `AreNotMadeOfStatusesThatWaitedThroughAPause`, passes without the fix too, since newer statuses wait there behind the old ones.
