# A rebuild behind a very slow link can flood that link and start again

**Open.**

**Found** by the simulator, on seed 2 of `Rebuilds.ALongSnapshotOutlastsItsSourcesPauseAndSaysWhenItWillEnd`. The link carries 1 Mbit/s, a twentieth of what a failover allows for.

**How it showed.** The replica began its snapshot again twice, long after the source's pause, and had not installed it after 60 s.

**Cause.** The trace shows these steps.

1. After the pause the replica asks for each of eight chunks three times, which fills the link's queue for 3 s.
2. Its chunks grow from 17 KB to 109 KB. In the next round it asks for those three times too, which is 20 s of queue.
3. It asks for nothing for 6 s, so the source's lease of 3 s lapses and the next chunks are refused.

By reading, the chunks grow because `Paths` takes a lasting queue for distance, and `PullWindow` sizes the window by the distance at 20 Mbit/s.

**Not fixed.** A longer lease would leave the flood. A fix must size the window by the rate that has arrived, or not ask for a whole chunk again after 30 ms. Neither was tried.

**Test.** None shows it for certain. Later changes shifted the timing, and that seed passes again.
