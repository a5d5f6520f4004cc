# A replica that stayed hollow through two outages overfilled, and stopped the group

Known issue 18, found by reading, and then shown in the simulator.

**How it showed.** D is hollow and needed until its memory is paced, which is past 1 GiB by default. A whole replica returns for a moment, and then hollow E takes D's part for as long.
D returns and fetches those entries, so it held twice the paced amount, and took no live entry. While the majority needed it, nothing was answered.

**Cause.** D kept the first outage's entries, though a majority had them whole by then.

**Fix.** The leader offers a foothold anyway. A hollow replica that is past three quarters of its limit now drops the entries up to there from memory. Those after it have all been [paced](../hollow-memory.md).
The earlier fear that this voids the snapshot was wrong: a snapshot that falls short of the log gets another round, of the files that changed.

**Cost.** That round. The entries stay on the disk, so a restart reads them again, and holds them until the next foothold.

**Test.** `sim.Seeds/Hollow.OneThatStaysSoThroughTwoOutages` failed before. No real process was run with gigabytes.
