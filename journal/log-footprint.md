# Why long runs stalled

**The problem.** One group at 400,000/s fell behind for 10 s or more in five of twelve minutes. Five
groups at 200,000/s shed 8 to 21% in every run. All figures are from 32-core virtual machines with one
virtual disk, which ran nothing else.

## The evidence

`/proc/diskstats` during five groups' run showed two speeds. Normally the disk took 750 to 950 MB/s at 0.7 ms
a write. In a stall it took 450 to 560 MB/s at 6 to 25 ms, with cores idle and nothing being discarded. It
was just as slow while 25 replicas laid out their logs before any load. So I left Tessera out, and wrote
with `O_DIRECT` and `fdatasync` from a script, once each:

| Pattern | Result |
|---|---|
| 24 new files of 1 GiB | About 3,100 MiB/s for the first 12, and about 540 for the rest |
| Then three of them again, three times | 1,700 to 3,200 MiB/s |
| 1,100 MiB/s round five files of 1 GiB, beside 300 MiB/s of new files | A p99 of 1 to 2 ms for 52 s, then 10, 28, 84 and 38 ms, and it fell behind |
| The same, round five files of 256 MiB | A p99 of 1 to 3 ms for all 70 s |

That is how a write cache of about 12 GiB behaves in front of a disk of 550 MB/s. I infer the cache, as the
host cannot be seen from inside. A block that is written again while cached costs nothing more, so what counts
is how many different blocks we write. The log used its segments in turn, so it wrote its whole
budget: 5 GiB for one group and 25 for five.

## The change

The free segment with the lowest name is used first. Last in, first out would forget its order at a restart. That
alone would still touch over half of the budget, so a checkpoint starts at 192 MiB, not 512. Five groups at 200,000/s for 40 s, in turn:

| Commit | Answered | p50 (ms) | p99 (ms) |
|---|---|---|---|
| 95cc609 | 83, 78, 80% | 42, 72, 61 | Infinite |
| 167c419 | All | 16, 15, 16 | 72, 68, 57 |
| 9c7c5e3, on another host | All | 17, 17, 21 | 84, 66, 64 |

One group stalled in none of three minutes at 95cc609 that day, nor in six since. So the cure is shown for five groups, and only inferred for one.

## Its price, and three ways to pay it

The first version (0aef1ae) wrote out only 256 MiB, and made three times as many checkpoints at 400,000/s. One pair of runs had put that at 0.08 cores.
Three rounds against a 512 MiB variant said 0.05 to 0.2, more than any other setting tried. Each checkpoint writes the busy events' pages again, so the cost follows
their number. The footprint matters only where many replicas share a disk, and each of those is slow. So the early checkpoint now also waits for 3 s. In turn, 12 s each:

| Build | Cores at 400,000/s | p99 (ms) | p99 at 520,000/s |
|---|---|---|---|
| Every 192 MiB (0aef1ae) | 1.52, 1.36, 1.48 | 14.3, 11.5, 13.7 | 19.9, 20.7, 21.2 |
| At least 3 s apart, 256 MiB written out (5660c19) | 1.46, 1.35, 1.38 | 16.6, 13.9, 16.4 | 27.3, 23.2, 30.0 |
| The same, 768 MiB written out | 1.41, 1.30, 1.34 | 12.9, 10.2, 12.4 | 16.0, 17.9, 26.2 |

First writes to space that is only allocated are slow, so the whole log is written out again (6a33dde). Fewer checkpoints hold more results in memory: a minute
now peaks at 2.05 GB, against 1.94.

## Wrong guesses

- **That something had got worse since 2dc8352.** In turn on one machine, it shed 21% and 95cc609 shed 14%.
- **New blocks for RocksDB's files.** They count, but the script's last run wrote 21 GiB of them unharmed.
- **Flushes starved by their low priority.** In the stalls they waited for a core a quarter as long as they ran.
- **Discards.** They do hold up syncs, by up to 35 ms for 1.5 GiB, but no stall had any.
