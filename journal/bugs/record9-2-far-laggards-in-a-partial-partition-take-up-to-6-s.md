# A partial partition beside two far laggards took up to 6 s

`record9-2-far-laggards-in-a-partial-partition-take-up-to-6-s`. An outside tester (a model) found it on real processes.

**How it showed.** Two followers 240 ms away had just restarted. When the leader was cut off from its near followers, one way or both, answers stopped for 3 to
6 s.

**Cause.** A leader waits for far laggards only if any leader would need them. It counted itself into another leader's quorum, though it was cut off from those
that could lead. So it stepped down just before the laggards were ready, and an election across the far path followed.

**Fix.** It counts itself only if it and a peer that does not lag hear each other. With [record9-1's
fix](record9-1-two-far-followers-in-one-site-never-get-ready.md), the script's seven kinds of fault took 2.2 to 2.7 s.

**Tests.** `sim.Seeds/FarSite.IsWaitedForByALeaderThatIsCutOffFromTheNearOnes`. **Partly open:** with only the paths from the leader cut, 1 seed of 60 still
takes 4.5 s. Commits stall while both laggards fetch a snapshot, the leader steps down once they have it, and three votes split. Why they stall was not traced.
`FarSiteMisses` is expected to fail.
