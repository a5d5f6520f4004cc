# A new disk forgot whom its place had elected

`core8-4-new-disk-forgets-who-leads-so-two-leaders`. An outside tester (a model) found it on real processes, in the fix of
[record7-1](record7-1-restored-leader-forgets-its-hand-over.md).

**How it showed.** One of a leader's two electors got an empty disk, and caught up in the same term. The leader then handed over and was restored. It voted
twice again, and all five stopped.

**Cause.** The fix counted on some witness having voted for the leader. The new disk had no vote, and said that it had allowed nobody to stand. A restart makes
a witness say that it may have allowed anyone, but only for the term on its disk, and an empty disk has none.

**Fix.** A replica also says so for each term in which it has been without a vote. That covers its predecessor's trial votes too.

The first fix looked only as the term began. A reviewer (a model) showed in the simulator that this missed a replaced machine which is put back: it enters the
term by its old members, in which it still votes.

**Tests.** `protocol.Unproven.AsAWitnessVouchesForNoTerm` and `sim.Seeds/LateVotes.AreNotGivenTwiceByALeaderWhoseVoters`.
