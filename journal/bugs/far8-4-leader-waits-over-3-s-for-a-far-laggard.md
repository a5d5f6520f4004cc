# A leader waited for a far laggard that no other leader would need

`far8-4-leader-waits-over-3-s-for-a-far-laggard`. An outside tester (a model) found it on real processes, in [another
fix](leader-steps-down-before-a-far-foothold.md).

**How it showed.** A follower 250 ms away was catching up, and the leader was cut off from two near ones. Nothing was answered for 2.6 to 3.3 s, where it had
been 1.8 s.

**Cause.** The leader gave the laggard three more round trips, though three whole replicas could have elected another.

**Fix.** It waits only if the replicas that may be running and do not lag are no quorum. Who may be running is worked out as it is for slow disks.

**Tests.** `sim.Seeds/FarFollowers.AreNotWaitedForByALeaderThatANearMajorityCanReplace`.
