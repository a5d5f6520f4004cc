# A partial partition beside two far laggards took up to 6 s

`record9-2-far-laggards-in-a-partial-partition-take-up-to-6-s`. An outside tester (a model) found it on real processes.

**How it showed.** Two followers 240 ms away had just restarted. When the leader was cut off from its near followers, one way or both, answers stopped for 3 to
6 s.

**Cause.** A leader waits for far laggards only if any leader would need them. It counted itself into another leader's quorum, though it was cut off from those
that could lead. So it stepped down just before the laggards were ready, and an election across the far path followed.

**Fix.** It counts itself only if it and a peer that does not lag hear each other. With [record9-1's
fix](record9-1-two-far-followers-in-one-site-never-get-ready.md), the script's seven kinds of fault took 2.2 to 2.7 s.

**Tests.** `sim.Seeds/FarSite.IsWaitedForByALeaderThatIsCutOffFromTheNearOnes`.

**The rest of it.** With only the paths from the leader cut, 1 seed of 60 still
took 4.5 s. Commits stall while both laggards fetch a snapshot, the leader steps down once they have it, and three votes split. A trace of seed 47 shows why.
The window grows to 6 MB during the first stall, and the backlog that it lets in uses up what a hollow log may take. Both laggards report a full log for 1.3 s, until they have installed.
With that they stop being laggards, so the leader loses its allowance for their round trips and steps down at once. That costs an election and another 1.4 s.
The leader now keeps the allowance for three round trips after they last lagged. The full log remains: it is the same limit that keeps small calls out while a snapshot is fetched, and that seed's log has 8 MiB.
`FarSiteUnheard.ALeaderWaitsForLaggardsThatHaveOnlyJustInstalled` makes that moment on any seed. `AnswersResumeWhenTheNearOnesCannotHearTheLeader` holds the original script to 3 s.
