# Where the time goes at c438d2bb (after the merge)

Build c438d2bb is 0.4.0 with the features of fc98a52f, and with 0.4.0's pace. Later commits, such as those that trim apply, are not in these figures.
Every run is here, and **every run passed its check**. The load is `onsale.toml` unless named, with 1% loss and random 1 KB payloads. Waits are in ms.
A run is **void** if its generator fell behind. "Shed" in place of a p99 means that over 1% of the calls got no answer.

**In short.** The merge halved the p99 and took a third off the benchmark's processor time. The median hardly moved. One show keeps its rate through 96 million random keys. No target for speed is met.

## In turn with 0.4.0

An idle 32-core machine (AMD EPYC, virtual) with one disk ran three rounds, 0.4.0 first. Each cell lists the rounds in order.
Its processors waited 30, 4 and 1 s for their host in 0.4.0's rounds, and 26, 16 and 43 s in this build's, which had two more cases.
Runs last 8 s. One group has 48 clients and 1,472-byte datagrams, and five groups have large ones. [The manual](../docs/performance.md#one-machine) has the commands.

| | 0.4.0 | c438d2bb | Target |
|---|---|---|---|
| One group at 400,000 a second, on disk, all answered: p50 | 11.7, 10.5, 10.7 | 10.5, 10.5, 10.0 | 5.5 |
| The same: p99 | 36, 41, 38 | 20.4, 18.2, 16.6 | 11 |
| A replica's µs for a request | 4.2, 4.0, 4.0 | 3.7, 3.6, 3.5 | About 2 |
| The benchmark's µs, with its clients | 15.6, 14.8, 14.6 | 10.1, 10.0, 9.7 | 5 |
| Thousands of answers a second from one group that is offered 1,000,000, logs in memory | 537, 582, 623 | 648, 619, 699 | 1,200 |
| The same for `one-show.toml` | 574, 598, 596 | 768, 810, 846 | 1,500 |
| Five groups at 1,000,000 a second, logs in memory. **All six runs are void.** p50 | 225, 34, 17 | 43, 27, 21 | |
| The same: p99 | Shed, 754, 381 | Shed, 280, 255 | 40, at 2,000,000 |
| The same: % shed | 1.5, 0.5, 0.03 | 2.7, 0.4, 0.5 | |
| The same: the p99 of the generator's own lag | 2,179, 629, 357 | 616, 229, 194 | |
| A gateway's core that is offered 35,000 a second over HTTP/1.1 for 5 s: thousands answered | 35.1, 35.1 (void), 35.1 | 35.1, 33.1, 31.6 | 45 |
| The same: p50 | 588, 173, 4.7 | 3.3, 11, 13 | |
| The same: p99 | 1,085, 426, 37 | 18, shed, shed | |
| Offered 75,000 in batches of up to 100: thousands answered | No batches | 72.4, 66.0, 71.2 | 100 |
| The same: p50, and purchases' p99 | | 16, 23, 12; 27, 28, 26 | |

The ranges for one group's most answers overlap, so three runs do not establish that gain. No run had an election, but the gateways' script does not print them.
Over HTTP/1.1 the core is no faster than before: 0.4.0 queued the excess and answered it after the load had ended, and this build refuses it.
0.4.0 ran under this build's `scripts/bench-http`, without `--public-events`.

| A request's wait at 400,000 a second | Its body leaves | Trips | Its entry leaves | Append | Log's sync | Mark's sync | Commit | Apply | Keeper |
|---|---|---|---|---|---|---|---|---|---|
| 0.4.0, the typical one | 3.0 to 3.3 | 0.8 to 0.9 | 1.9 to 2.0 | 0 to 0.1 | 2.0 to 2.2 | 0.6 to 0.8 | 0.3 to 0.4 | 1.6 to 1.8 | 0.1 to 0.2 |
| Its slowest 1%, round 1 | **17.6** | 2.2 | 3.7 | 1.5 | 3.0 | 1.6 | 2.4 | 6.0 | 4.9 |
| Round 2 | **23.4** | 2.6 | 6.1 | 1.6 | 4.1 | 1.4 | 1.8 | 6.8 | 1.7 |
| Round 3 | **17.1** | 2.1 | 4.6 | 3.1 | 4.9 | 1.7 | 2.9 | 6.6 | 3.0 |
| c438d2bb, the typical one | 2.8 to 2.9 | 0.7 to 0.8 | 1.8 to 1.9 | 0 | 2.0 to 2.1 | 0.6 | 0.2 | 1.5 to 1.6 | 0.1 |
| Its slowest 1%, round 1 | 4.8 | 2.2 | 2.9 | 2.2 | 3.5 | 1.2 | 2.6 | **6.7** | 1.5 |
| Round 2 | 4.3 | 1.6 | 2.1 | 0.4 | 3.5 | 1.3 | 0.9 | 4.2 | **6.7** |
| Round 3 | **8.6** | 1.9 | 3.1 | 0.2 | 4.4 | 2.0 | 0.9 | 6.2 | 0.8 |

## Five groups, with every answer checked

All 25 replicas and the load shared one such machine. Every run was valid. The on-sale had its logs in memory, and the tour on disk.

| Load | Answered | p50 | p99 |
|---|---|---|---|
| The library with counted IDs, 400,000 a second for 15 s | All 6,000,685 | 9.6 | 40 |
| The library with random keys, the same | All 6,000,685 | 9.4 | 32 |
| Five gateways of one thread, batches, random keys, 200,000 a second for 15 s | 70% | 28 | Shed |
| Ten such gateways, 200,000 a second for 10 s, three runs | 99.97%, 99.69%, 99.99% | 5.1, 4.7, 7.3 | 29, 45, 32 |
| `tessera chaos workloads/tour.toml --seed 7 --groups 5 --rate 20000 --set moves_per_s=0.2` | All 1,201,072 | 4.2 | 2,580 |

The processors waited 177 s for their host during the 86 s of the first three rows. The five gateways handled 48,000 calls for each second of processor time, so we doubled their number. The ten used 5.8 cores. We did not trace why they still shed a little.
The tour met 49 faults of all seven kinds, and had 13 elections. Its longest silence was 3.1 s. It held 51,441 packages, and made 4,893 exchanges and 5,719 transfers.

## One show through 96 million random keys

One valid run of `one-show.toml` at 400,000 a second for 370 s, on one group with its files in memory and large datagrams. All 148,006,113 requests were answered, and the check took 97 s.
96,072,522 of them brought a new key. The show has 70,000 places, so 94% of those stored a refusal. It was not run on disk.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | The last 10 s |
|---|---|---|---|---|---|---|---|
| Thousands answered a second | 400 | 400 | 400 | 400 | 400 | 400 | 400 |
| p50 | 9.7 | 9.7 | 9.2 | 9.7 | 10.2 | 9.7 | 9.2 |
| p99 | 14.3 | 14.3 | 14.3 | 14.8 | 15.4 | 14.3 | 13.8 |

An outside tester (a model) saw 0.4.0 fall from 398,000 a second to 157,000 at 93 million keys, on 12 shared cores. We did not repeat that.

## What follows

- 4.7 ms of the median still pass before a body or its entry leaves. [pace-and-wait](pace-and-wait.md) says what shorter gaps gain and cost.
- The slowest calls no longer wait mostly in their own client. Apply, the log's sync and the keepers now matter as much. In runs this short, many of them come from the first 60 ms, as that entry shows.
- Five groups cannot be measured at 1,000,000 a second on one machine until the generator keeps up there. It takes 9 µs a request, and the five replicas 22.
