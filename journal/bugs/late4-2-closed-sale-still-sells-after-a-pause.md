# After a pause of all, the leader sold past the close

`late4-2-closed-sale-still-sells-after-a-pause`

**Found by.** An outside tester (a model), in this release's own fixes.

**How it showed.** With every replica up, a hold was granted at a log time 2.8 s old. d131133 did the same.

**Cause.** Most of the clocks came from statuses that had waited in the socket, so the median was old.

**Fix.** A status's echo bounds its age. Within that bound its clock is read as the leader's reckoning, and past 5 s it does not count.

**Test.** `sim.Seeds/WrongClocks.AreNotMadeOfAMajoritysStatusesThatWaitedEither`.
