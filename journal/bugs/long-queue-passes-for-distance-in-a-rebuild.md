# A rebuild behind a very slow link flooded that link and started again

**Found** by the simulator, on seed 2 of `Rebuilds.ALongSnapshotOutlastsItsSourcesPauseAndSaysWhenItWillEnd`. The link carries 1 Mbit/s, a twentieth of what a failover allows for. It failed on 7 seeds of 48.

**How it showed.** The replica began its snapshot again, or had not installed it after 60 s. Its source sent up to six times the snapshot's size.

**Cause.** The least window of 128 KiB is a second of that link, and the peers' statuses waited behind it.

1. `Paths` took such a lasting queue for a longer path, and then reported no queue. The replica asked for all eight chunks again, up to five times.
2. That delay, or a pause of the source, passed for distance. The window is sized for 20 Mbit/s over the distance, so the chunks grew from 17 KB to 109 KB.
3. A paused source found several requests for each chunk waiting, and answered them all.
4. Behind all that the source seemed silent, and was given up. Or its lease of 3 s lapsed.

**Fix.** A source sends an answer's pieces at once, so their spacing gives the link's speed, whatever the queue, the distance or the source's disk.
Under 8 Mbit/s, a snapshot keeps to 75 ms of that speed and the round trip, which is no flood. Only the first window goes out whole.
A replica also asks nothing more of a source that it has not heard since, and counts a chunk as word from it. On 48 seeds none started again, and at most 38 KB were sent in vain.

**Tried first.** The last two rules alone still failed on 5 of 8 seeds that had failed. Sizing the window by the least recent round trip failed on 7 of 48, since a second of queue misleads every other estimate.

**Rejected.** A window that shrinks with the queue would also shrink for other traffic, or for want of a processor. A longer lease would leave the flood.

**Cost.** None at 8 Mbit/s or more. Chunks of entries keep their window, since a failover may wait for them.

**Test.** The same script. It now bounds the bytes that are sent in vain, and allows no refusal. It keeps the leader from being the source, since one that leads is rightly given up after a second.
