# Holds aged by 9 s if the leader died just as hung disks recovered

An outside tester (a model) found it, with the script `timing-1-a-leader-that-dies-as-hung-disks-recover-ages-holds-by-9-s`. Release 0.3.0 has it too.

**How it showed.** After slow commits, all disks hung for 8.4 s. The leader was killed just before they recovered, and a hold of 9 s expired.

**Cause.** The followers synced the entries of the first 4.1 s, and saw them commit. The next leader took the last one's time for the time of a commit, so the silence seemed to be under 5 s. Only the dead leader had noted the outage.

**Fix.** Each replica now watches its own log by the leader's rule. If it has seen an outage, and no entry with another time has come since, it flags its first entry as leader. This acts at once.

Of 600 further seeds, nine failed the oracle's check for needless flags. In seven, the new leader had first set log time back, and then flagged a gap of 1 to 313 ms, so such a step now ends the outage too.
In two the flag was right. The group had been out for 7.8 s, and its clocks had gone back by 3 s. The oracle now goes by true time there.

| Rejected | Why |
|---|---|
| Compare a commit's moment with its entry's time | One wrong clock would decide |
| Record the outage on disk | The disks are what hangs |

**Cost.** A few comparisons in each turn. A replica that was cut off with entries that waited, and is elected before any other comes, may return a gap of just under 5 s.
One that restarts after that late commit has forgotten the outage. If it also wins the election that follows, the hang still counts as time.

**Test.** `sim.Seeds/HoldTime.StandsStillInAHangWhoseLeaderDiesJustAsItEnds`.
