# Cheaper and more even checkpoints

**The problem.** Checkpoints and flushes took a tenth of a replica's time in the on-sale, and wrote 45 MB as fast as the disk would take it, in front of the log's syncs. The aim was half the time, and no bursts.

At 400,000 requests a second, with the state in memory, the two threads took 0.26 µs a request:

| Share | Where |
|---|---|
| 24% | The kernel, mostly finding pages for the files |
| 16% | Copies: a page of results was copied five times |
| 15% | RocksDB's rows, with Debian's assertions |
| 14% | RocksDB's CRC32C of large values. Debian builds it from tables, at about 1 GB/s |
| 12% | Gathering each client's results from the period |
| 7% | Walking lists of writes that have left the cache |

**What was done.** The program now defines RocksDB's CRC function itself, with ISA-L, which took that share from 1,130 samples to 110. Shelves keep the batch's memory, and so spare one copy.
Prefetches of results now run while earlier ones are packed, and the walks look ahead. Those two gained nothing that showed through the noise.

| `service_speed 7000000 48 80`, one run each, at a load of 45 | Checkpoint | Flush | Both (µs a request) |
|---|---|---|---|
| Before, with 10 checkpoints | 0.226 | 0.105 | 0.33 |
| After, with 14 | 0.195 | 0.071 | 0.27 |

Two pairs of runs on real replicas showed nothing, since the machine was so busy that they shed over two thirds of their calls.

**The aim of half was missed.** What remains is mostly the kernel and first reads of cold memory: 32 ns for each result, and 0.5 µs for each payload. Only writing them while they are still in the cache would remove that, which would move the work to the apply thread.

## The pace

A checkpoint is written in pieces of 256 KiB, or up to 1 MiB at high rates, over a third of the time since the last one, and within a third of a second. So back-to-back checkpoints triple their rate each time, and the pace cannot fill the log.
RocksDB's own limiter was not used: it asserts that a request fits its current rate, which another thread may just have lowered.

**Its gain is not measured.** A probe synced 256 KiB each millisecond beside imitated checkpoints, on a disk that others were using. The p99 of its syncs, in two runs:

| Beside | ms |
|---|---|
| Nothing | 18.0, 4.3 |
| Pieces of 512 KiB and 1 MiB, at once | 9.9, 5.7 |
| 128 KiB, at once | 5.0, 9.8 |
| 128 KiB, at 128 MiB/s | 4.8, 6.3 |
| 256 KiB, at 128 MiB/s | 23.4, 14.1 |

The first row shows that this is noise. The pace rests on arithmetic: a checkpoint took 430 MB/s of that disk for 105 ms, and now takes 134 for a third of a second. Pieces of 256 KiB keep it to 500 writes a second, for disks that ration those.

## What the pace and the ration gain

a756af1 can switch each off. They took turns on an idle 32-core machine, in four runs of 8 s each, with one disk for all five replicas.

| | p99 at 400,000 (ms) | Thousands answered of 800,000 | The longest silence then (ms) |
|---|---|---|---|
| 620845a | 18, 26, 33, 48 | 547, 571, 592, 576 | 18 to 89 |
| **Both** | 19, 17, 45, 19 | 553, 533, 520, 537 | 24 to 52 |
| No pace, and pieces of 1 MiB | 21, 21, 42, 20 | 548, 697, 598, 563 | 19 to 42 |
| No [ration](full-logs.md) | 20, 18, 18, 19 | 515, 561, 516, 539 | 93 to 276 |

The ration costs no rate, and ends the silences. The pace is a trade: about 2 ms of the p99, for a tenth of the rate once the disk is the limit. It stays, since the goal is the p99.

## Large pieces at the same pace

Much of that cost was the pieces' size. Two builds took turns on an idle 32-core machine, in eight runs of 8 s each, after one to warm up. All were valid and passed their check.

| Pieces | p99 at 400,000 (ms) | Thousands answered of 800,000 |
|---|---|---|
| 256 KiB, growing with the rate (8c191392) | 12, 13, 15, 17, 15, 28, 25, 33 | 635, 614, 567, 603, 609, 526, 572, 565 |
| **Always 1 MiB** (bdd42e0f) | 16, 14, 14, 15, 17, 24, 25, 34 | 672, 630, 646, 656, 629, 590, 545, 602 |

The median rate rose by 7%, and the median p99 stayed at 16 ms. So a piece has one size now. A slow disk was not tried: at 125 MB/s, a sync may wait 8 ms behind a piece, and not 2.

That build then took turns with the last release, five times each.

| | p99 at 400,000 (ms) | Thousands answered of 800,000 |
|---|---|---|
| 620845a | 22, 26, 25, 26, 29 | 616, 558, 602, 619, 598 |
| 8cb96589 | 19, 58, 14, 16, 16 | 666, 657, 631, 622, 651 |

The run with 58 ms left 0.5% unanswered, and we do not know why. Small pieces had such runs too, as the 45 ms above shows.
