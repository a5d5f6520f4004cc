# A far follower asked the clients in vain, and a failover took 3.6 s

Another developer (a model) found it in the simulator: `FarFollowers.MakeTheMajorityWhenTwoDie` on seed 2, with one more byte in each entry.

**How it showed.** Both far followers took a foothold, but one appended nothing for 1.4 s. The new leader stepped down, since nothing committed.

**Cause.** The follower asked the clients for 89 cores, which they do not send to a shut door, and waited three of its long round trips for them. It had passed over the leader, which seemed deaf.
A rule covers that case, but needed to know who leads, and a leader's first entries come just before the status that says so.

**Fix.** Until the leader is known, the rule holds for any peer that is alive and not catching up. The same run then commits 0.7 s after the foothold.

**Test.** `protocol.Repair.BehindAShutDoorAsksAPeerThatSeemsDeaf` failed before.
