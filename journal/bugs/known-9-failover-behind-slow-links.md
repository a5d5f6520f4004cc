# A failover behind slow links can take over 3 s

Known issue 9, from the independent checks. **Fixed, but for clients that are far away too.**

**How it showed.** `FullQueues.OnABusyMachineTwoBehindTheWorst` missed on 2 of 100 seeds (94 and 100), at 3.2 and 3.4 s. In both the election was over after 1.1 to 1.6 s.

**Cause.** A follower too few entries behind for a catch-up takes a foothold only if its repairs are held up. That was judged by their bytes alone. Cores of 100 bytes never fill
the window: it is the 64 open requests for each peer that bind. So the follower fetched thousands of bodies for up to 2 s while the group waited.

**Fix.** Either limit counts. The two seeds then took 2.3 and 1.8 s. None of 200 missed, and the slowest took 2.9 s.

**Tried, and dropped.** Entries of 64 KiB while the quorum's doors are shut, since a first entry of 1 MiB takes 0.4 s on such a link. Alone, it missed on 3 of 100.

**Open, and no fix is possible.** With clients that hear the group 450 ms late, the silence is 3.4 s. That is a long path and a slow link at once, which the limits exclude.
At 30 MB/s, 13.5 MB leave before any word can stop them. A link of 20 Mbit/s needs 5.4 s for that, so its queue of 3 s fills, and the first vote comes through 3.15 s after the kill.
Only a window that held every healthy group to what 20 Mbit/s carry would prevent it.

**Test.** `sim.Seeds/LongRepairs` failed before. `sim.KnownIssues.ClientsThatHearLate` asserts what is open.
