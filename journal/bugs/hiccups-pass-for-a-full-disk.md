# A disk's hiccups were taken for an overload

The developers saw it when they timed the release on a noisy host: one group shed up to 6% in four runs of six, where 0.3.0 shed none.
The [fix for overloaded disks](overloaded-disk-falls-silent.md) caused it, and no release had it. It also shed calls where [writes were late at random](late-writes-pass-for-a-full-disk.md).

**How it showed.** We could not borrow that host, so a preload imitated its disk. At 110,000 calls a second, with stalls of up to 60 ms twice a second, this release shed 0.2% in two runs of three, and 0.3.0 in none.
The table is of three replicas and purchases of 16 KB, for 12 s on a busy machine.

| The disk | Calls | 0.3.0 shed | Before the fix | Now |
|---|---|---|---|---|
| Each write takes 100 ms on average, at random | 15,636 | 0, 0, 0, 4, 4 | 837, 874 | 0, 0, 0, 4 |
| The same, with 60 ms | 15,636 | 0, 0, 1, 2 | 571 | 0, 0, 0, 19 |
| 70 MB/s for each thread, with a stall of up to 60 ms in each 300 | 31,691 | 0, 0, 0, 0 | 36 | 0, 0, 0, 0 |

**Cause.** Counters in a patched build showed two rules that held the log back, and each hold reads as a queue, which cuts the clients' windows.

1. One long write set the backlog. After a hiccup that was the least backlog of 512 KiB, just when most had piled up. On a late disk each unlucky write did the same.
2. A log that was over half full rested during any checkpoint of over a second, although its disk took all that it was given. Under a heavy load every checkpoint begins at half.
   With only the first rule mended, the last row still shed 34 and 106 calls, and none without the rests.

For 2 s after any hold, a follower also reported its wait for a lost body as a queue.

**Fix.** The backlog falls only after a spell of long writes: at least two in a row, for 24 times as long as a small write takes. It falls to what the quickest of them shows.
The log rests only if its backlog has been full during this checkpoint, or just before. A follower reports only a wait for room.
After a fall, a write raises the backlog by at most its own size. Without that, a throttle that charges the next write left gaps of up to 4.2 s, and with it 0.75 to 1.0 s (before the fix: 1.0 to 2.0 s).

**Rejected.**

| Option | Why not |
|---|---|
| Undoing the fix for overloaded disks | They fell silent for 5 s and caused elections, which is worse than shedding under 1% |
| Three long writes in a row | A disk that suddenly fell to a quarter of the load first took 16 MB. The windows grew meanwhile, and the group changed its leader four times in 20 s |
| Three writes that agree on the rate | It did best on a model of hiccups, but left gaps of 1.5 s behind the throttle |
| The mean rate of the last writes | In that model it held a late disk back about as often as one write did |

**Cost.** A disk that suddenly becomes too slow takes one more large write before the log is held back. At 10 and 20 MB/s, that made one gap of 250 to 500 ms in four runs of six, against none of three.
Behind the throttle at 30 MB/s the longest gap was 0.5 to 1.0 s, against 0.5 to 0.75 s.

**Limits.** Where writes take 100 ms at random, the median wait is still 500 to 740 ms, against 420 to 460 ms in 0.3.0. The small writes that measure the latency take part of that.
Near such a disk's limit both releases shed by chance. With five replicas at 100 ms, this one shed 0, 0, 3 and 157 calls of 18,253, and 0.3.0 shed 0 and 1.
Both also shed when processors are short, which this fix does not touch.

**Tests.** `TimedDisks.HiccupsCutNoWindow` and `LongCheckpointsDelayNoCall` give the simulated log a rate. `DiskPaces.AHiccupIsNoFullDisk`, `WritesThatAreLateAtRandomAreNoFullDisk`, `ALogWhoseDiskTakesAllOfItNeverRests` and `AWriteThatAThrottleLetsThroughAddsOnlyItsOwnSize` try the rule alone.
