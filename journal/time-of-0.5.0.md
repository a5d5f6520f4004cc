# Where the time goes in 0.5.0

These are the release's last figures on one machine, all from build 4a34dae0. Every run is here, and **every run passed its check**. Waits are in ms.
A run is **void** if its generator fell behind. "Shed" means that over 1% of the calls got no answer. *Steal* is the cores that the host withheld during the load, and stands in braces if it was 0.5 or more.

**In short.** At 400,000 a second the median is a third below 0.4.0's, but the p99 is not clearly better. 600,000 a second are all answered. Purchases, rushes and reads are quicker, and a lone request is the same.
**No target for speed is met.** Dead leaders and rebuilds meet theirs on a quiet host, and loss is at the edge.

The machines were virtual, with 32 AMD EPYC cores and one disk, and ran nothing else. A was quiet but for one minute. **B's host withheld up to 16 cores, so most of its cases lack three valid runs.**
The older build ran first in each pair. A throw-away run came first: 600,000 on A (p50 8.8, p99 38), and five groups at 1,000,000 on B (void; 16, 178). [The manual](../docs/performance.md#one-machine) has the commands.

## One group on disk, in turn with 0.4.0 and the limit

The limit is a program that makes only the design's datagrams and syncs. A cell has three rounds on A, and after "B" two more on B.

| | The limit | 0.4.0 | 0.5.0 | Target |
|---|---|---|---|---|
| 400,000, all answered: p50 | 3.0, 3.4, 410 {3.8}; B 3.7, 2.8 | 10.4, 11.0, 10.4 | 6.9, 6.9, 8.7 {1.0}; B 11.0 {1.0}, 5.4 | 5.5 |
| p99 | 18, 9.6, shed {3.8}; B 11.5, 9.9 | 21, 25, 21 | 26, 18, 69 {1.0}; B 28 {1.0}, 14 | 11 |
| A replica's µs | | 3.9, 4.0, 3.7 | 3.6, 3.8, 3.5; B 3.8, 3.8 | 2 |
| The benchmark's µs | | 14.6, 14.8, 13.7 | 9.1, 10.0, 9.4; B 10.3, 9.4 | 5 |
| 600,000: % shed | 0, 0, 5.5 {3.8} | 3.1, 1.2, 0.01 | 0, 0, 0 | |
| p50 | 160, 170, 470 | 27, 34, 21 | 13, 9.3, 13 | |
| p99 | 210, 220, shed | Shed, shed, 69 | 56, 23, 40 | 20 |
| A replica's µs; the benchmark's | | 3.2 to 3.5; 11.5 to 12.7 | 2.8 to 3.1; 8.1 to 8.9 | |
| A lone request: p50; p99 | | 1.8, 1.5, 1.6; 2.7, 2.4, 2.4 | 2.0, 1.5, 1.4; 3.0, 2.5, 2.3 | No worse |
| `bought.toml` at 200,000 | | 9.8, 8.8, 9.1; 21, 19, 21 | 6.7, 5.7, 5.6; 12, 10, 9.5 | No worse |
| `order-reads.toml` at 30,000, cut to 6 s | | 3.4, 3.3, 3.0; 5.1, 4.9, 4.9 | 2.8, 2.7, 2.7; 4.4, 4.3, 4.1 | No worse |
| `rush.toml` at 200,000, cut to 8 s | | 22, 24, 19; shed | 9.4, 10.5, 8.4; 30, 66, 43 | No worse |
| The same: % shed; the first second's p99 | | 1.7, 1.9, 1.4; 106, 28, 30 | 0, 0.1, 0; 41, 41, 33 | |

With its fixed gaps the limit cannot carry 600,000, so it is no bound there. On A its two rates took turns every 2 s, which may have caused the one slow turn behind its p99 of 18.

Once each on A at 400,000, with p50, p99 and a replica's µs: five copies had 9.2, 25 and 3.8. `spread = "leader"` shed 7.5%, with a p50 of 63 and two elections.
The first version, a58044a, answered all, with 10.1, 69 and 5.3. At 200,000 it had 3.9, 15 and 8.9.

| Where a call waits | Generator | Body | Trips | Entry | Append | Log | Mark | Commit | Apply | Keeper | Resend |
|---|---|---|---|---|---|---|---|---|---|---|---|
| The typical one at 400,000, 0.4.0, round 1 | 0.2 | **2.9** | 0.8 | 1.9 | 0 | 1.9 | 0.6 | 0.3 | 1.5 | 0.1 | |
| 0.5.0, round 1 | 0.2 | 1.1 | 0.5 | 0.8 | 0 | **1.9** | 0.9 | 0.3 | 0.8 | 0.3 | 0 |
| Its best run (5.4, beside the limit's 2.8) | 0.2 | 1.0 | 0.4 | 0.5 | 0 | **1.5** | 0.8 | 0.3 | 0.6 | 0.2 | 0 |
| The slowest 1%, 0.4.0, round 1 | 0.4 | **8.2** | 1.5 | 3.7 | 1.7 | 3.8 | 1.5 | 2.1 | 5.0 | 1.8 | |
| 0.5.0, round 1 | 3.7 | **8.3** | 3.6 | 2.0 | 0.7 | 2.6 | 1.1 | 0.7 | 2.1 | 6.4 | 0.2 |
| Its best run (14, beside the limit's 9.9) | 1.4 | 2.4 | 1.8 | 1.5 | 1.0 | 2.4 | 0.7 | 1.2 | 2.0 | **3.7** | 0.5 |
| Its worst {1.0} | 3.5 | 5.3 | 4.4 | 4.8 | 2.1 | **24** | 7.6 | 4.2 | 6.3 | 11 | 1.2 |
| At 600,000, the typical one, round 3 | 0.2 | 1.4 | 0.6 | 1.0 | 0.1 | **4.7** | 2.0 | 0.6 | 1.4 | 0.9 | 0 |
| Its slowest 1% | 0.3 | 5.1 | 1.1 | 1.9 | 0.6 | **21** | 4.7 | 2.2 | 3.0 | 6.8 | 0.2 |
| Five groups at 800,000, the typical one | 0.5 | **1.9** | 1.0 | 1.0 | 0 | 0.7 | 0.1 | 0.4 | 1.0 | 0.2 | 0 |
| Their slowest 1% | 3.0 | 4.5 | **5.1** | 1.8 | 0.1 | 1.2 | 0.1 | 0.6 | 1.7 | 1.2 | 0.4 |
| At 1,000,000, void, the slowest 1% | **39** | 6.1 | 9.1 | 1.8 | 0.1 | 1.4 | 0.1 | 0.9 | 2.7 | 0.4 | 0.2 |

## Capacity and gateways, in turn with 66795804, on B

A star marks a void run. The steal differs too much within the pairs to show a gain or a loss, except over HTTP/1.1. The last run of five groups had no partner.

| | 66795804 | 0.5.0 | Target |
|---|---|---|---|
| Thousands answered of 1,300,000, in memory | 435\* {12}, 506\* {10}, 970 | 443\* {11}, 703\* {6.5}, 937 {3.1} | 1,200 |
| `one-show.toml`, of 1,500,000 | 388\* {11}, 651\* {8.0}, 1,305\* {2.7} | 440\* {10}, 371\* {11}, 1,453 | 1,500 |
| Five groups, of 800,000 | 548\* {16}, 701\* {11}, 800\* {3.2} | 639\* {13}, 738\* {9.0}, 800\* {6.5}, 800 | |
| Their p99 | Shed, shed, 62 | Shed, shed, 110, **16** | |
| Five groups, of 1,000,000 | 1,000\* {0.8}, 542\* {14}, 1,000\* {0.9} | 875\* {7.4}, 980\* {4.4}, 983\* {4.1}, 1,000\* | 2,000 |
| Their p99 | 74, shed, 162 | Shed, shed, shed, 46 | 40 |
| Ten gateways, of 400,000 | 255\* {11}, 249\* {11}, 399 | 228\* {12}, 372 {3.4}, 400 {2.4} | |
| The third round's p50; p99 | 11; 44 | 18; 44 | A p99 of 20 |
| A gateway's core in batches, of 100,000 | 18 {6.1}, 46, 60 | 31 {4.3}, 56, 70 | 100 |
| Over HTTP/1.1, of 35,000 | 12 {2.2}, 18, 29 | 26 {1.4}, 35, 31 | 45 |
| A rush of 70,000 over HTTP/1.1, its third second | 13 {1.2}, 12, 10 | 26 {1.7}, 35, 33 | |
| Purchases' p99 in s; calls that timed out | 4.7, 3.0, 4.4; 256, 0, 0 | 5.0, 1.8, 2.3; 404, 0, 0 | 0.05; 0 |
| A rush of 100,000 over HTTP/2, its third second | 9 {2.9}, 22, 45 | 14 {3.0}, 25, 33 | |
| Purchases' p99. No call timed out | Shed, 16, 14 | 2,621, **205**, 15 | 50 |

A third machine ran only 0.5.0, once each, after a throw-away run of the first case (957 thousand). A group answered 985 thousand of 1,300,000 {0.5}. Ten gateways shed 0.06% of 400,000, at a p50 of 10.7 and a p99 of 30.

A rush lasts 4 s, between lulls at a fifth of its rate. Over HTTP/2 all was calm 1 s later in both quiet runs. Over HTTP/1.1 the p99 was then still over 1 s.

## Faults

Two rounds ran on A and the third on B. The rebuilds ran once on A and twice on B. Faults begin after 1 s. A replica that stutters is stopped for 30% of the time, for 2 to 10 ms at once. No call failed unless a row says so.

| | Three runs | Target |
|---|---|---|
| At 300,000, 2% loss on every link: p99 | 12.7, 13.1, 16.1 | 15 |
| 5% loss | 24.8, 24.7, 30 | 25 |
| One follower stutters | 15.4, 13.1, **496** {0.5} | 15 |
| Two stutter | 17.0, 17.6, 35 {2.0} | 15 |
| The leader stutters: p99; the worst second's from the fourth | 15, 16, 23 {1.1}; 13, 13, 25 | 15 for the latter |
| At 400,000, the leader and a follower are killed for 2 s: the silence; the worst second's p99 from the fourth | 23, 14, 17; 17, 29, 43 | 100; 40 |
| The leader is paused for 2 s: the same | 256, 249, 288\* {0.8}; 18, 27, shed. **In the void run 15% of the calls failed** | 300; 40 |
| A replica with 5.4 to 5.6 GB is rebuilt at 400,000, in memory: seconds; the worst second's p99 meanwhile | 11.2, 9.2, 9.5; 23, 27, 23 | 40 |

The two runs in bold were **not traced**. Their steal alone seems too small a cause, and their stages were not kept. The rebuilds used `scripts/bench-large-state`, changed to run `onsale.toml` after its fill. The first had a second at 139 ms before its fault.

## What stands in the way

- **The median** is 1.9 to 2.3 times the limit's on a quiet host. The log and the mark take 2.3 to 3.3 ms of it, with five logs on one disk.
- **The p99:** the first second has 26 to 35 ms, and the best later ones 8 to 11, like the limit. In the others a sync or a keeper stalls.
- **600,000 at 20 ms:** the two syncs alone take 4.6 to 6.9 ms of the median.
- **Five groups** fill the machine. At 1,000,000 a request takes 4.3 µs in each replica and 8.6 in the benchmark, which is 30 of the 32 cores.
- [Processor time](checkpoints-in-step.md#what-stands-in-the-way) and [the gateway](swamped-gateway.md#what-stands-in-the-way) have their own entries.
