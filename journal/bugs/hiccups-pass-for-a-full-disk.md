# A disk's hiccups are taken for an overload

The developers saw it when they timed the release on a noisy host: one group shed up to 6% in four runs of six, where 0.3.0 shed none.
The [fix for overloaded disks](overloaded-disk-falls-silent.md) causes it, and also sheds calls where [writes are late at random](late-writes-pass-for-a-full-disk.md). It is still open: a fix landed as eddd8fd3, and was undone.

**How it shows.** We could not borrow that host, so a preload imitated its disk. At 110,000 calls a second, with stalls of up to 60 ms twice a second, this release shed 0.2% in two runs of three, and 0.3.0 in none.
Both releases also shed when processors are short, so this may be only a part of what that host showed.

**Cause.** Counters in a patched build showed two rules that hold the log back. Each hold reads as a queue, which cuts the clients' windows.

1. One long write sets the backlog. After a hiccup that is the least backlog of 512 KiB, just when most has piled up. On a late disk each unlucky write does the same.
2. A log that is over half full rests during any checkpoint of over a second, even if that would have ended in time. Under a heavy load every checkpoint begins at half.

By the code, a follower also reports its wait for a lost body as a queue, for 2 s after any hold.

**The attempt.** The backlog fell only after two or more long writes in a row, which took 24 times as long as a small write. The log rested only if its backlog had been full.
That mended the shedding. The table is of three replicas and purchases of 16 KB, for 12 s on a busy machine.

| The disk | Calls | 0.3.0 shed | This release | The attempt |
|---|---|---|---|---|
| Each write takes 100 ms on average, at random | 15,636 | 0, 0, 0, 4, 4 | 837, 874 | 0, 0, 0, 4 |
| The same, with 60 ms | 15,636 | 0, 0, 1, 2 | 571 | 0, 0, 0, 19 |
| 70 MB/s for each thread, with a stall of up to 60 ms in each 300 | 31,691 | 0, 0, 0, 0 | 36 | 0, 0, 0, 0 |

But an outside tester (a model) showed within half an hour that overloaded disks had got worse.

| Script | The disks | This release | The attempt |
|---|---|---|---|
| `disks-1` | A throttle that charges the next write, at 64% of its rate | No election in 7 runs, and silences of up to 0.8 s | Elections in 8 runs of 8, and up to 2.5 s |
| `disks-2` | Full, and 40 to 60 ms late | Silences of 0.4 to 0.7 s | 0.5 to 1.0 s, and thousands of timeouts |
| `disks-3` | Checkpoints that are a little too slow, for another reason than the log's disk | Mostly 0 or 1 election in 25 s | 2 to 10 |

**Other rules that were tried.**

| Rule | Result |
|---|---|
| Trusting one long write again once the log is two thirds full in a long checkpoint | It mended `disks-1` |
| That, and a spell of only 8 or 12 small writes' time, which slow short writes do not end | `disks-2` had 0.4 to 0.9 s. But random writes of 60 ms shed 141 to 736 calls again, and those of 100 ms up to 1,133 |
| Resting from three quarters full, whatever the backlog | `disks-1` kept silences of 1.0 to 2.3 s |
| Three long writes in a row | A disk that suddenly fell to a quarter of the load first took 16 MB. The windows grew meanwhile, and the group changed its leader four times in 20 s |
| Three writes that agree on the rate | It did best on a model of hiccups, but left gaps of 1.5 s behind the throttle |
| The mean rate of the last writes | In that model it held a late disk back about as often as one write does |

**Why it stays.** For its first few writes, a full disk looks like an unlucky one. Each rule that waited long enough to tell them apart let a full disk take seconds' worth of writes, and silences and elections are worse than shedding.
For the same reason the fix for overloaded disks stays too: without it they fall silent for 5 s.

**Tests.** `TimedDisks.HiccupsAreExpectedToCutTheWindow` and `LongCheckpointsAreExpectedToDelayCalls` give the simulated log a rate, and assert the two misses. Under the attempt, their first forms had no cut in ten hiccups, and a p99 of 11 ms.

**Since then.** With [two rules of pace](../two-rules-of-pace.md), a short queue counts only once it has stood for 25 ms, whatever the load. The first test is now `HiccupsCutNoWindowAndShedNothing`. The second miss stays.
