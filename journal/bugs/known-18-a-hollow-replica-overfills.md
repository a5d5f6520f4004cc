# A replica that stays hollow through two outages overfills, and stops the group

Known issue 18, found by reading, and now shown in the simulator. **Open.**

**How it shows.** D is hollow and needed until its memory is paced, which is past 1 GiB by default. A whole replica returns for a moment, and then hollow E takes D's part for as long.
D returns and fetches those entries, so it holds twice the paced amount. It takes no live entry from then on. While the majority needs it, nothing
is answered until its snapshot is in or another replica returns. Nothing is lost.

**Cause.** [Fetched entries are not paced](../hollow-memory.md), and D cannot drop those before the new solid commit. So the bound is 4 GiB, not 2.

**Considered, not built.** Pacing only what follows the solid commit would end the stall, but leave no bound on a hollow replica that the quorum does not need.
Moving D's foothold forward would void the snapshot that it has spent minutes on.

**Test.** `sim.KnownIssues.AReplicaThatIsHollowThroughTwoOutages`, which asserts the stall with a log of 1 MiB.
