# Where the time goes at 201c0d9c (after the two rules of pace)

Build 201c0d9c has the [two rules of pace](two-rules-of-pace.md), [nudges](lost-datagrams.md), [refusals](refusals.md), [the shorter apply](apply-once.md), [the client's new data path](bytes-and-wake-ups.md) and [the gateway's new rule](gateway-cost.md#purchases-first). 39c81843 has none of them.
Every run is here, and **every run passed its check**. The load is `onsale.toml` unless named, with default settings, 1% loss and random 1 KB payloads. Waits are in ms.
A run is **void** if its generator fell behind. "Shed" in place of a quantile means that too many calls got no answer for it to exist.

**In short.** On a quiet host the median is a quarter shorter, and an overloaded group answers a quarter more. The p99 of a whole run hardly moved. No target for speed is met.
A killed leader costs 18 to 76 ms of silence in place of 216 to 250. Loss and stutters cost little, but miss their targets. **An overloaded gateway answers half as many calls over HTTP/1.1 as before.**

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

## Faults and rushes

These ran on a second such machine, whose host was busy in rounds 1 and 2, and quiet in round 3. The benchmark had [the mend of 790d566d](#a-slower-benchmark).
All have one group, on disk, and last 5 to 7 s. Faults begin after 1 s. A replica that stutters is stopped for 30% of the time, for 2 to 10 ms at once. 39c81843 cannot make the first five cases.

| At 300,000 a second | p50 | p99 | Each second's p99 in round 3 | Target for the p99 |
|---|---|---|---|---|
| 2% loss on every link | 132\* (void, 16% shed), 41\* (void), 6.8 | Shed\*, 77\*, 25 | 43, 11, 23, 11, 12 | 15 |
| 5% loss on every link | 9.9, 15\* (void, 0.6% shed), 7.3 | 33, 286\*, 26 | 37, 12, 25, 14, 16 | 25 |
| One follower stutters | 7.2, 110\* (void, 11% shed), 8.5 | 15.4, shed\*, 20 | 30, 16, 22, 20, 14 | 15 |
| Two stutter | 17\*, 21\*, 9.2 | 80\*, 61\*, 21 | 30, 23, 19, 20, 22 | 15 |
| The leader stutters. Each run had one hand-over, and at most 18 ms of silence | 16\*, 22\*, 7.9 | 52\*, 50\*, 20 | 49, 23, 12, 12, 16, 19 | 15, from the fourth second |

| At 400,000, the leader and a follower are killed, and return 2 s later | 39c81843 | 201c0d9c | Target |
|---|---|---|---|
| % of the calls that failed | 76\* (void), 2.7\*, 0 | 43\* (void), 33\* (void), 0 | 0 |
| The longest silence | 250\*, 216\*, 226 | 32\*, 76\*, 32 | 100 |
| Each second's p99 in round 3 | 33, 508, 17, 45, 43, 16, 16 | 53, 90, 13, 37, 19, 12, 11 | 40, from the fourth second |

A gateway on one core got a fifth of the rate for 1 s, the whole for 3 s, and a fifth for 2 s. That is `scripts/bench-http-rush` with shorter phases. Its capacity was about 75,000 in batches and 35,000 over HTTP/1.1.

| The rush | Thousands answered a second in it | Purchases' p99 | The p99 of refusals | Calls that timed out | The last second's p99 |
|---|---|---|---|---|---|
| Target | | 50 | 100 | 0 | Calm |
| Batches, 150,000 | 23\*, 22\* (void), 38 (void) | 33\*, 85\*, 58 | 35\*, 101\*, 111 | 0 | 39\*, 4\*, 4 |
| HTTP/2, 100,000 | 11\*, 23\*, 41 | 2,433\*, 165\*, 14 | 2,417\*, 209\*, 13 | 0 | Shed\*, 10\*, 3 |
| HTTP/1.1, 52,000 | 7\*, 18, 16 | 3,326\*, 842, 273 | 3,269\*, 838, 265 | 0 | Shed\*, shed, 2 |
| HTTP/1.1, 70,000 | 6\* (void), 11, 14 (void) | Timed out\*, 3,506, 1,319 | 4,981\*, 3,498, 1,311 | 61,147\*, 0, 0 | Shed in all |
| The same on 39c81843 | 24\*, 20\* (void), 32 (void) | Timed out\*, timed out\*, 3,277 | 4,915\*, 4,948\*, 3,260 | 67,893\*, 31,597\*, 0 | Shed\*, shed\*, 2,753 |

`rush.toml` ran again here, since it had shed more. In round 3 the builds were level: 0.29% shed at a p99 of 94 before, and 0.26% at 77 after. In the starred rounds 39c81843 shed 74% (void) and 12%, and 201c0d9c 1.8% and 0.05%.
Two single runs were starred and void: five groups answered 618,000 of 800,000, and a gateway 9,000 of 60,000 over HTTP/2. So **no run of five groups was valid.**

Five of those cases ran three more times, with 201c0d9c alone, on a third machine whose host was quieter. The sixth looks for the capacity over HTTP/2.

| | Three more runs |
|---|---|
| 2% loss on every link: p50; p99 | 6.5, 7.5, 10.9; 15.9, 22, 29 |
| Two followers stutter: p50; p99 | 7.2, 7.5, 8.9; 23, 23, 21 |
| The leader and a follower are killed. No call failed. The silence | 18, 29, 45\* (void) |
| The same: the worst p99 from the fourth second, in which they return | 43, 49, 86\* |
| HTTP/2, a rush of 100,000: thousands answered; purchases' p99; refusals' p99 | 37, 15\*, 18; 15, 272\*, 127; 24, 279\*, 124 |
| HTTP/1.1, a rush of 52,000: the same | 19, 15 (void), 11; 296, 432, 1,176; 289, 423, 1,167 |
| The last second's p99 after those rushes. No call timed out | 5, 14\*, 7; 5, 3, shed |
| HTTP/2, a steady 55,000: thousands answered; purchases' p99 | 54, 37, 34; 7, 11, 9 |

A gateway's capacity so swings by half from run to run, and a rush of 100,000 over HTTP/2 was between two and three times it.

Not timed: 2,000 clients with bursts of loss, a leader that falls silent, a rebuild of 5 GB, and three retries in an overload. Nor was a sold-out show beside others, since the benchmark does not count failures by event.

## A replica's threads past the capacity

One run each, offered 1,200,000 with the logs in memory. `perf` sampled one replica for 2 s. Figures are % of a core, and in the last two rows % of that thread.

| | The on-sale\*, 778,000 answers a second | `one-show.toml`, 764,000 |
|---|---|---|
| The protocol's thread, and the kernel's % of it | **95**, 29 | **97**, 32 |
| Apply | **91** | 32 |
| The log's writer; checkpoints; RocksDB | 27; 32; 18 | 29; 3; 2 |
| In the protocol's thread | Decrypting 25, the kernel's copy 9, `memmove` 8, libcrypto 6, a kernel spinlock 5, xxHash 3 | 21, 8, 8, 6, 5, 3 |
| In apply | `Tenants::expect` 8, libcrypto 6, `prefetch_buyer` 5, `TicketService::apply` 5 | `memmove` 8, `first_at_least` 7, `CoreReader::next` 7, `Tenants::expect` 6 |

Receiving, decrypting and checking bytes take about half of the protocol's thread. A thread of their own could nearly double one show's rate. The on-sale would then meet apply, which has a tenth to spare.

## A slower benchmark

Every run of 201c0d9c's benchmark took about 5 s longer than 39c81843's, outside the load. `strace` showed it asleep after the last answer of its setup.
`Steward::finish` waited for its client's next timer. An idle client used to have none, and now asks every 5 s whether a group has moved. 790d566d waits only while a call is open, which removed the delay.

## What stands in the way

- **The median:** the two syncs take 2.8 to 3.7 ms of it on this disk, which five logs share, and the two gaps 3. At 600,000 the syncs took 4.5 ms in one quiet round and 14 in the other.
- **The p99:** the first second has 51 to 66 ms, and the later ones 12 to 24. The slowest calls now wait 7 to 9 ms in the generator itself, against under 1 before. That has got worse, perhaps because it has fewer threads. We did not test that.
- **A replica's time** did not fall, although apply's did. Batches half as long [cost 0.4 µs](two-rules-of-pace.md#real-machines). Overloaded, with long batches, it fell from 3.6 µs to 2.9 or 3.0.
- **Five groups** take 4 µs in each of five replicas and 8.5 in the benchmark, so 1,000,000 a second fill 29 of the 32 cores.
- **Loss and stutters** leave later seconds at 11 to 25 ms, about where they are without a fault. So their targets wait for the p99 of the plain case.
- **A gateway over HTTP/1.1** spends its core on refusals, which [cost half an answer](gateway-cost.md#twice-the-capacity). At twice its capacity the queue is in the sockets again, and the shedding outlasts the rush by over 2 s.
