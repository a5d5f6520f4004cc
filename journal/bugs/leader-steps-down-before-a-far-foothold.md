# A leader stepped down just before its far followers caught up

A developer (a model) found it in the simulator, while trying [a lead](../leads.md) about replies that expire. It was not run on real processes.

**How it showed.** Two followers were 240 ms away and catching up, and the two near ones died. The leader lived, yet nothing was answered for 3.5 to 7 s, and once for 9 s.
Every earlier test of far followers had the leader fail.

**Cause.** A leader steps down after 1.5 s without progress. The far followers took its foothold after 1.25 s, and then needed a round trip for the entries and another for their bodies.
The election that followed cost more round trips, and their snapshots began meanwhile.

**Fix.** The leader waits three more round trips of the farthest follower that lags. Answers resume within 2.5 s on 48 runs of 48, with no election.

**Tried, and dropped.** Taking the foothold sooner on a long path gave 1.5 s, but still over 3 s where the path had got long only a second before. A longer timeout for receive slots changed nothing.

**Cost.** A leader that cannot commit for another reason keeps its role that much longer while [every quorum needs a follower that lags](far8-4-leader-waits-over-3-s-for-a-far-laggard.md), at most 1.5 s within the stated limits.

**Test.** `sim.Seeds/FarFollowers.MakeTheMajorityUnderTheSameLeaderWhenTheNearOnesDie`, whose three seeds failed before.
