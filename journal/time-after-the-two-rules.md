# Where the time goes at 201c0d9c (after the two rules of pace)

Build 201c0d9c has the [two rules of pace](two-rules-of-pace.md), [nudges](lost-datagrams.md), [refusals](refusals.md), [the shorter apply](apply-once.md), [the client's new data path](bytes-and-wake-ups.md) and [the gateway's new rule](gateway-cost.md#purchases-first). 39c81843 has none of them.
Every run is here, and **every run passed its check**. The load is `onsale.toml` unless named, with default settings, 1% loss and random 1 KB payloads. Waits are in ms.
A run is **void** if its generator fell behind. "Shed" in place of a quantile means that too many calls got no answer for it to exist.

**In short.** On a quiet host the median is a quarter shorter, and an overloaded group answers a quarter more. The p99 of a whole run hardly moved. No target for speed is met.

## Speed, in turn with 39c81843

A 32-core machine (AMD EPYC, virtual) with one disk ran nothing else, but **its host was busy in about half of the runs.**
A star marks a run in which the host withheld the processors for over 10 s in all. Compare starred runs only with each other. Each cell lists three rounds in order, and 39c81843 ran first in each.
Runs last 3 to 8 s. One group has 48 clients and 1,472-byte datagrams, and five groups have large ones. [The manual](../docs/performance.md#one-machine) has the commands.
Neither 0.4.0 nor the limit ran this time. [The last entry](time-after-the-merge.md) has 0.4.0 at a p50 of 10.5 to 11.7 and a p99 of 36 to 41. The limit, a program that makes only the design's datagrams and syncs, had 3 and 9.

| | 39c81843 | 201c0d9c | Target |
|---|---|---|---|
| One group at 400,000 a second, on disk, all answered: p50 | 11.0, 19.8\*, 21.4\* | 8.2, 14.4\*, 9.7 | 5.5 |
| The same: p99 | 25, 40\*, 49\* | 23, 47\*, 29 | 11 |
| The same: the first second's p99 | 33, 41\*, 57\* | 51, 57\*, 66 | |
| The same: that of the later seconds | 15 to 33, 30 to 47\*, 33 to 57\* | 12 to 24, 20 to 57\*, 15 to 23 | |
| A replica's µs for a request | 3.8, 3.5\*, 3.6\* | 3.7, 3.5\*, 3.7 | About 2 |
| The benchmark's µs, with its clients | 10.6, 10.3\*, 10.5\* | 8.6, 8.3\*, 8.7 | 5 |
| 600,000 a second, on disk: % shed | 0, 0.2\*, 28\* | 0, 14\* (void), 0 | 0 |
| The same: p50 | 13.9, 49\*, 95\* | 10.6, 98\*, 26 | |
| The same: p99 | 48, 100\*, shed\* | 38, shed\*, 57 | 20 |
| Thousands answered a second of 1,200,000, logs in memory | 684, 486\* (void), 454\* (void) | 867, 567\* (void), 868 | 1,200 |
| The same for `one-show.toml` | 695, 564\*, 589\* | 893, 754\*, 1,074 | 1,500 |
| Five groups at 1,000,000, logs in memory. **All six are void.** % shed | 3.6, 29\*, 12\* | 28\*, 0.3\*, 0 | |
| The same: p50 | 67, 199\*, 90\* | 346\*, 20\*, 12.4 | |
| The same: p99 | Shed in all | Shed\*, 136\*, 68 | 40, at 2,000,000 |
| The same: the p99 of the generator's lag | 1,667, 1,266\*, 766\* | 1,741\*, 78\*, 43 | |
| Five groups at 1,200,000, all void: thousands answered | | 774\*, 1,172\*, 1,167\* | |
| A gateway's core, offered 75,000 in batches of up to 100: thousands answered | 50, 52, 51 | 45\*, 74, 49 | 100 |
| The same: purchases' p99 | 32, 29, 29 | 21\*, 17, 16 | |
| Offered 90,000 in batches: thousands answered | | 34\*, 77, 67 | 100 |
| Offered 35,000 over HTTP/1.1: thousands answered | 31 (void), 31, 32 (void) | 17, 35, 35 | 45 |
| The same: p99; purchases' p99 | Shed in all; 705, 70, 612 | Shed, 6.4, 13.8; 27, 5.4, 6.4 | |
| 400,000 through ten gateways in batches, with random keys, on disk: % shed | 48\* (void), 0.8, 3.1\* | 44\* (void), 0.2, 2.1\* | 0 |
| The same: p50 | 188\*, 21, 41\* | 127\*, 12.0, 35\* | |
| The same: p99 | Shed\*, 72, shed\* | Shed\*, 36, shed\* | 20 |

The only election was in 39c81843's third overloaded on-sale. The ten gateways took 8 cores in both builds, which is 20 µs a call.
A gateway's core in batches answers either about 50,000 or about 75,000, and with no time withheld. We did not find why.

| No worse? | 39c81843 | 201c0d9c |
|---|---|---|
| A lone request (100 a second, no loss): p50; p99 | 1.9, 1.6, 1.9; 3.5, 2.5, 2.9 | 2.0, 1.6, 1.7; 3.7, 2.8, 2.8 |
| `bought.toml` at 200,000, all answered: p50; p99 | 17.9\*, 9.6, 11.1; 37\*, 26, 29 | 23.2\*, 6.7, 8.0; 57\*, 17, 22 |
| `rush.toml` at 200,000, cut to 8 s: % shed; p50; p99 | 7.1\*, 0.3, 0.4\*; 45\*, 15, 24\*; shed\*, 100, 105\* | 35\*, 2.6\*, 0.1\*; 89\*, 34\*, 18\*; shed\*, shed\*, 60\* |
| `order-reads.toml` at 30,000, cut to 8 s, all answered: p50; p99 | 8.6\*, 4.0, 4.2; 18\*, 6.4, 6.9 | 7.0\*, 5.8\*, 4.4; 15\*, 12\*, 8.0 |

## Where a request waits at 400,000 a second

| | Generator | Its body leaves | Trips | Its entry leaves | Append | Log's sync | Mark's sync | Commit | Apply | Keeper | Resend |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 39c81843, the typical one, round 1 | 0.2 | 3.1 | 0.8 | 1.9 | 0 | 2.2 | 0.7 | 0.3 | 1.6 | 0.1 | |
| Round 2\* | 0.4 | 3.2 | 1.2 | 2.3 | 0.1 | 5.4 | 2.9 | 0.9 | 2.4 | 1.0 | |
| Round 3\* | 0.4 | 3.1 | 1.2 | 2.3 | 0.1 | 6.3 | 3.3 | 1.0 | 2.5 | 1.2 | |
| Its slowest 1%, round 1 | 0.5 | 3.7 | 1.7 | 3.1 | 0.4 | 4.0 | 1.6 | 1.3 | 4.7 | **9.4** | |
| Round 2\* | 0.8 | 5.1 | 2.7 | 4.1 | 1.1 | 9.3 | 3.6 | 1.4 | 4.5 | **11.0** | |
| Round 3\* | 0.6 | **18.4** | 2.4 | 3.4 | 0.9 | 5.7 | 3.1 | 1.8 | 4.9 | 13.5 | |
| 201c0d9c, the typical one, round 1 | 0.2 | 1.8 | 0.6 | 1.2 | 0 | 1.9 | 0.9 | 0.3 | 1.1 | 0.2 | 0 |
| Round 2\* | 0.3 | 2.0 | 0.9 | 1.5 | 0.1 | 4.4 | 2.1 | 0.7 | 1.6 | 0.9 | 0 |
| Round 3 | 0.2 | 1.8 | 0.6 | 1.3 | 0 | 2.5 | 1.2 | 0.4 | 1.2 | 0.4 | 0 |
| Its slowest 1%, round 1 | **8.7** | 3.5 | 2.6 | 2.9 | 0.8 | 5.0 | 1.7 | 1.2 | 4.4 | 4.1 | 0.4 |
| Round 2\* | 6.9 | 3.3 | 3.5 | 2.7 | 1.6 | 7.7 | 2.8 | 2.5 | 4.1 | **18.2** | 0.6 |
| Round 3 | 6.8 | **9.7** | 3.4 | 7.0 | 0.3 | 9.2 | 3.4 | 1.8 | 7.5 | 0.2 | 0.3 |

## What stands in the way

- **The median:** the two syncs take 2.8 to 3.7 ms of it on this disk, which five logs share, and the two gaps 3. At 600,000 the syncs took 4.5 ms in one quiet round and 14 in the other.
- **The p99:** the first second has 51 to 66 ms, and the later ones 12 to 24. The slowest calls now wait 7 to 9 ms in the generator itself, against under 1 before. That has got worse, perhaps because it has fewer threads. We did not test that.
- **A replica's time** did not fall, although apply's did. Batches half as long [cost 0.4 µs](two-rules-of-pace.md#real-machines). Overloaded, with long batches, it fell from 3.6 µs to 2.9 or 3.0.
- **Five groups** take 4 µs in each of five replicas and 8.5 in the benchmark, so 1,000,000 a second fill 29 of the 32 cores.
