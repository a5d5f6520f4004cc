# Where the time goes at 26fe230d (after the reader)

Build 26fe230d has [the reader and the shorter gaps](first-second-and-reader.md), the quicker apply and [the daybook](many-events.md). a5724fcb has none of them.
Every run is here, and **every run that gave a report passed its check**. The load is `onsale.toml` unless named, with default settings, 1% loss and random 1 KB payloads. Waits are in ms.
A run is **void** if its generator fell behind. "Shed" in place of a quantile means that too many calls got no answer for it to exist.

**In short.** At 400,000 a second the median and the p99 are two fifths below 0.4.0's. A group answers a fifth more than at a5724fcb, and one show half as much again. **No target for speed is met.**
A request costs a tenth more processor time than at a5724fcb, and the first second of `rush.toml` is worse. Dead leaders and 2% loss meet their targets. 2,000 clients, retries and anything large on one shared disk do not.

Three virtual machines of 32 AMD EPYC cores, A, B and C, each had one disk and ran nothing else. Their hosts were quiet: a star marks the few runs from which they withheld 5 to 9 s of processor time.
One group has 48 clients and 1,472-byte datagrams. Runs last 4 to 8 s unless noted, and the older build ran first in each round. [The manual](../docs/performance.md#one-machine) has the commands.

## One group at 400,000 a second, on disk

All calls were answered. The limit is a program that makes only the design's datagrams and syncs.

| | Machine | p50 | p99 | The first second's p99 | The later ones' | A replica's µs | The benchmark's µs |
|---|---|---|---|---|---|---|---|
| Target | | 5.5 | 11 | | | 2 | 5 |
| The limit | B, B, B, C | 3.0, 3.3, 3.2, 3.1 | 9.2, 9.7, 9.7, 9.8 | | | | |
| 0.4.0 | C | 10.7, 10.6, 11.6 | 29, 23, 27 | 39, 41, 45 | 14 to 37 | 4.1, 4.0, 4.0 | 15.0, 14.9, 14.8 |
| 26fe230d, in turn with it | C | 6.3, 6.1, 7.1 | 15, 16, 26 | 23, 35, 25 | 9 to 41 | 3.8, 3.9, 3.7 | 9.4, 9.8, 10.0 |
| a5724fcb | A, A, B | 7.1, 7.4, 7.0 | 24, 18, 26 | 49, 55, 70 | 10 to 28 | 3.5, 3.4, 3.4 | 8.1, 7.8, 7.8 |
| 26fe230d, in turn with it | A, A, B | 6.2, 5.9, 5.2 | 16, 13, 13 | 27, 22, 23 | 8 to 20 | 3.7, 3.8, 3.9 | 9.2, 9.6, 9.5 |
| 26fe230d, twice more | B | 6.8, 6.8 | 20, 19 | 33, 30 | 10 to 24 | 3.7, 3.7 | 9.3, 9.5 |
| With five copies | B | 14.7 | 28 | 35 | 23 to 30 | 4.3 | 10.3 |
| With `spread = "leader"`: 294,000 answers a second, and two elections | B | 92 | Shed | | | 4.1 | 7.2 |

So the median is 1.7 to 2.3 times the limit's, and the p99 1.4 to 2.7 times. The figures of three runs of 0.4.0 on B were lost to a mistake in reading its report.

| Where a call waits | Generator | Body | Trips | Entry | Append | Log | Mark | Commit | Apply | Keeper | Resend |
|---|---|---|---|---|---|---|---|---|---|---|---|
| The typical one, 0.4.0, round 1 | 0.2 | 3.0 | 0.8 | 1.9 | 0 | 1.9 | 0.7 | 0.3 | 1.6 | 0.1 | |
| a5724fcb, round 1 | 0.2 | 1.7 | 0.6 | 1.1 | 0 | 1.5 | 0.6 | 0.2 | 1.0 | 0.1 | 0 |
| 26fe230d, its best run | 0.2 | 1.0 | 0.4 | 0.5 | 0 | **1.3** | 0.8 | 0.2 | 0.5 | 0.2 | 0 |
| Its worst | 0.2 | 0.9 | 0.5 | 0.6 | 0 | **2.3** | 1.2 | 0.3 | 0.7 | 0.4 | 0 |
| The slowest 1%, its best run | 0.6 | **5.1** | 1.8 | 2.5 | 0.3 | 2.4 | 1.0 | 0.7 | 2.0 | 0.8 | 0.1 |
| Its first | 0.8 | 2.5 | 1.5 | 1.8 | 1.1 | 2.6 | 1.2 | 1.2 | 2.3 | **5.9** | 0.5 |
| Its worst | 0.2 | 1.8 | 0.9 | 0.8 | 0.1 | **13.4** | 4.2 | 2.1 | 2.3 | 7.0 | 0.1 |
| At 600,000, the typical one, round 2 | 0.2 | 1.2 | 0.6 | 0.8 | 0.1 | **3.8** | 1.8 | 0.4 | 1.2 | 0.6 | 0 |
| Its slowest 1% | 0.5 | 4.0 | 1.6 | 3.6 | 0.9 | **9.3** | 2.7 | 2.5 | 5.5 | 5.0 | 0.2 |
| Five groups at 800,000, the slowest 1% | **95.7** | 8.4 | 12.3 | 2.9 | 0.2 | 2.6 | 0.2 | 1.5 | 3.8 | 1.2 | 0.4 |
| 100,000 events, the slowest 1%, round 2 | 0.4 | 5.8 | 1.3 | 1.4 | 0 | 5.4 | 2.1 | 0.6 | **10.4** | 0.6 | 0.4 |

## Other loads, on A and B

| | a5724fcb | 26fe230d | Target |
|---|---|---|---|
| 500,000 a second on disk, all answered: p50; p99 | | 7.0, 10.0, 9.3; 26, 31, 29 | |
| 600,000: % shed; p50; p99 | 0.5, 0, 0; 10.6, 12.6, 10.2; 49, 40, 37 | 0; 8.7, 10.7, 10.1; 32, 29, 24 | A p99 of 20 |
| The same: the first second's p99; the later ones' | Shed, 49, 41; 14 to 57 | 53, 43, 35; 14 to 35 | |
| The same: a replica's µs; the benchmark's | 2.8 to 2.9; 7.4 to 7.7 | 3.0 to 3.2; 8.5 to 8.6 | |
| Thousands answered of 1,300,000, in memory | 883, 880, 859 | 1,090, 1,079, 1,009 | 1,200 |
| `one-show.toml`, of 1,500,000 | 1,021, 1,000, 910 | 1,493, 1,462, 1,453 | 1,500 |
| Five groups in memory at 600,000, with 10 threads, on B, C and C: p50; p99 | | 6.3\*, 6.0, 5.7; 22\*, 20, 22 | 2,000,000 at 40 |
| At 700,000 with 10 threads, and 800,000 with 17. Void, though all were answered: p99 | | 49; 112 | |
| At 1,000,000 with 25 threads. Void: thousands answered | | 940 | |
| A gateway's core, offered 100,000 in batches: thousands answered | 77, 72, 65 | 76, 75, 76 | 100 |
| Offered 45,000 over HTTP/1.1: thousands answered; purchases' p99 | 28, 28, 27; 236, 36, 159 | 24, 21, 38; 78, 196, 36 | 45 |
| Offered 35,000: % shed; p50; p99 | | 0, 1.3, 1.3; 3; 16, shed, shed | |
| 400,000 through ten gateways, with random keys: % shed | 0.14, 1.6\*, 0.04 | 0.02, 0.06, 0.06 | 0 |
| The same: p50; p99 | 11.5, 19\*, 12.2; 31, shed\*, 37 | 10.6, 11.5, 10.8; 28, 31, 28 | A p99 of 20 |
| A lone request: p50; p99 | 1.6, 1.8, 1.7; 2.6, 2.8, 2.7 | 1.8, 1.8, 1.7; 3.0, 2.8, 2.6 | No worse |
| `bought.toml` at 200,000 | 5.8, 6.3, 6.0; 13, 20, 17 | 5.8, 6.4, 5.7; 11, 13, 11 | No worse |
| `order-reads.toml` at 30,000, cut to 6 s | 2.8, 2.7, 3.0; 4.6, 5.2, 4.8 | 2.8, 2.8, 2.8; 4.8, 4.4, 5.0 | No worse |
| `rush.toml` at 200,000, cut to 8 s | 15, 19, 15; 58, 89, 81 | 9, 15, 10; 44, 63, 55 | No worse |
| The same: % shed; the first second's p99 | 0.03, 0.56, 0.38; 66, 31, 35 | 0, 0.08, 0.03; **147, 61, 59** | |
| An event with 10 million random keys moves at 160,000 a second, in memory. No call failed, and both are void | 11.2 s | 10.4 s | 15 s |
| The same with both groups on one disk. No call failed, but the load ended first | 49 s, on C, void | 46 s, on B | 15 s |

The slow move in [the balancer's entry](balance-by-capacity.md#on-real-processes) is therefore the disk's doing, and not new. Why the rush's first second is worse was not traced.

## Faults and hard cases, on C

Faults begin after 1 s. A replica that stutters is stopped for 30% of the time, for 2 to 10 ms at once. No call failed unless a row says so.

| | Three runs | Target |
|---|---|---|
| At 300,000, 2% loss on every link: p50; p99 | 5.0, 4.9, 5.2; 13.2, 12.1, 12.0 | 15 |
| 5% loss on every link | 6.4, 6.2, 6.8; 27, 26, 29 | 25 |
| One follower stutters | 5.6, 5.8, 7.1; 13.2, 12.4, 16.4 | 15 |
| Two stutter | 6.8, 7.2, 7.6; 20, 15.0, 15.3 | 15 |
| The leader stutters, and hands over once: p99; the worst second's from the fourth | 17, 18, 18; 18.4, 12.8, 13.8 | 15 for the latter |
| 2,000 clients lose 3% in bursts of 24: **% shed**; p50 | 1.4, 6.0, 4.0; 39, 45, 42 | A p99 of 25 |
| The same at 150,000, once: % shed; p50; p99 | 0.13; 6.4; 64 | |
| At 400,000, the leader and a follower are killed for 2 s: the silence; the worst second's p99 from the fourth | 12, 30, 25; 26, 27, 32 | 100; 40 |
| The leader is paused for 2 s: the same | 252, 251, 257; 20, 18, 28 | 300; 40 |
| A replica with 5.6 and 5.3 GB is rebuilt at 400,000, in memory, twice: seconds; the worst second's p99 | 11.2, 9.8; 26, 22 | 40 |
| The same on the one disk, once. Void | 28 s, and **2.7 of 14 million calls failed** | None fails |
| Offered 1,300,000 in memory: thousands answered without retries; with three, 100 ms apart | 1,110, 1,019, 1,004; 1,010, 908, 916, or 9 to 11% fewer | 5% fewer |
| 300,000 over 1,000 events for 8 s, with large datagrams: a replica's µs; p99 | 4.87, 4.92, 4.83; 12.4, 12.7, 12.6 | |
| Over 100,000 events for 30 s: the same | 5.84\*, 5.74, 5.63, or 1.17 to 1.20 times; 20\*, 24, 30 | 1.3 times; 20 |
| The same: % shed | 0\*, 0.03, 0.09 | |
| `tessera chaos` at 1,300,000 for 14 s in memory, seeds 1 to 3: faults; thousands answered; the longest silence | 3, 5, 5; 822, 615 (void), 792; 41, 2,481, 222 | The checks pass |

The rebuilds used `scripts/bench-large-state`, changed to run `onsale.toml` after its fill. A first try ended at once, since the cluster's datagrams were larger than the workload's.
On disk the fill, 250,000 a second of `bought.toml`, had itself fallen to between 34,000 and 155,000 before any fault. The seconds after it were calm until the rebuild began.

Not timed: the first version, Aeron Cluster, separate machines, a gateway at twice its capacity, and a sold-out show beside others. [Balancing](balance-by-capacity.md#on-real-processes) still has no valid run on an idle machine.

## What stands in the way

- **The median:** the log and the mark take 2.1 to 3.5 ms of it, and that spread is most of the difference between the best run and the worst. Five logs share the disk, and five copies more than double the median.
- **The p99:** the first second is an eighth of a run, and has 22 to 35 ms. The best later seconds equal the limit's 9. In the others a sync or a keeper stalls.
- **The rate at 20 ms** is 400,000, in six runs of eight. At 600,000 the two syncs alone take 4.2 to 5.6 ms of the median.
- **Processor time** rose with the shorter gaps and the generator's further threads, [as was expected](first-second-and-reader.md#gaps).
- **Five groups** are bound by the machine. At 600,000 a request takes 6.8 µs in each of five replicas and 11.6 in the benchmark, which is 27 cores. More threads did not make a run valid.
- **A gateway** still answers fewer calls past its capacity over HTTP/1.1 than at it, and that capacity is about 35,000.
- **2,000 clients** at 300,000 a second are past the group's capacity for thin clients: the slowest calls wait 117 to 253 ms in their own client.
- **100,000 events:** the slowest calls wait 6 to 10 ms for apply, and the last 9 s of a run are its worst. The daybook's forced folds are a guess.
