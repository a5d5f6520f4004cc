# Two followers in a far site never caught up under load

`record9-1-two-far-followers-in-one-site-never-get-ready`. An outside tester (a model) found it on real processes.

**How it showed.** With three replicas in one site and two in another, 75 ms or more away, the two stayed "catching up" after a restart or a cut for as long as
the load lasted. Two new disks there were never admitted.

**Cause.** A catch-up ends within what the group commits in two round trips, and that round trip was the one to the nearest peer. That was the neighbour, which
lagged too. The same figure sizes a follower's window and its repairs.

**Fix.** The nearest peer is sought among those that do not lag.

**Tests.** `sim.Seeds/FarSite.CatchesUpUnderLoad`.
