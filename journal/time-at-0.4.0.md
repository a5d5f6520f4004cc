# Where the time goes at cd0e6771 (0.4.0)

These runs are an outside measurement: an outside tester (a model) made them on this very commit, and we did not repeat them.
The workload is `onsale.toml`, with 1% loss and random 1 KB payloads. Every run passed its check. Waits are in ms. A run is **void** if its generator fell behind.

**The limit** is a program that makes only the design's datagrams, syncs and repairs, and spins for the least processor time that each step could take (about 1.7 µs a request on a replica, by estimate).
**The probe** is that program without the ordering, at 20,000 a second: one round trip and one sync. It says how good a set of machines is.

## At full size

Five groups on 25 virtual machines of 8 cores, with 50 of 3 cores for the clients, and large datagrams. It was a poor set: the probe had a p50 of 7.6, and a p99 of 34, 36 and 310.
So no program could have met 20 ms there.

| Offered a second | Answered | p50 | p99 | Elections, with no fault |
|---|---|---|---|---|
| 1,000,000, twice for 12 s. The first was void | 991,000; 999,000 | 19; 25 | 284; 114 | 3; 2 |
| 2,000,000 for 30, 12 and 12 s. All were void | 1,443,000; 1,755,000; 1,762,000 | 77; 70; 57 | Shed | 9; 5; 1 |
| 2,000,000 to the limit, without its ordering | 86% | 59 | Lost | |

A sale has no phases that machines finish, so the table gives the median machine, the 90th percentile and the worst, in the second run at 2,000,000.

| A replica's machine | Median | 90% | Worst |
|---|---|---|---|
| Computing: the protocol thread, in cores | 0.61 | 0.69 | 0.75 |
| Computing: apply | 0.51 | 0.62 | 0.68 |
| Computing: all the replica's threads | 1.46 | 1.66 | 1.92 |
| Sending and receiving: the rest of the machine's 3.1 cores, with its network's tunnel | About 1.6 | Not measured | Not measured |
| On disk: the share of the time that it is busy | 54% | 76% | 85% |
| Waiting for the host to run it, in cores | 1.5 | 2.5 | 2.9 |

**Why the last were last: slower machines.** No thread was full. The group whose five hosts each kept it waiting for 1.4 cores or more answered 210,000 a second, and the others 377,000 to 396,000.
The balancer did not make up for it. In the 30 s run two groups answered 169,000 each of about 355,000, it made 59 moves, and the busiest group still had 1.49 times the mean.

## On an idle machine

The hosts' other work hides Tessera's own costs at full size, so these say what to change. One machine of 32 cores (AMD Zen 3) with one disk; three runs of 8 s, in turn.
One group has 48 clients and 1,472-byte datagrams. The limit and the five groups have large ones.

| | 0.4.0 | The limit | Ratio |
|---|---|---|---|
| One group at 400,000 a second: p50 | 10.8 to 11.9 | 2.9 to 3.1 | About 3.5 |
| The same: p99 | 32 to 39, or 17 to 21 with large datagrams | 8.8 to 9.3 | 2 to 4 |
| A replica's µs for a request | 4.1 to 4.2 | About 1.7, estimated | 2.4 |
| The benchmark's µs, with its clients | 15 | 1.3 for a client, estimated | |
| Five groups with their logs in memory: p99 | At 1,000,000 a second: 281 to 1,022, void | At 2,000,000: 15, 22, and 270 while the host was busy | |

| A request's wait at 400,000 a second | Its body leaves | Trips | Its entry leaves | Append | Log's sync | Mark's sync | Commit | Apply | Keeper |
|---|---|---|---|---|---|---|---|---|---|
| The typical one | 3.0 | 0.8 | 1.9 | 0 | 2.2 | 0.8 | 0.4 | 1.6 | 0.2 |
| The slowest 1% | **13 to 21** | 2.7 | 4.1 | 2.0 | 3.4 | 1.1 | 1.9 | 6.0 | 5.2 |

## What follows

- Requests mostly wait, and for each other: 4.9 ms of the median pass before a batch leaves, and the slowest wait in their own client. So the coordination comes first: [pace-and-wait](pace-and-wait.md).
- Next, each machine must have less to do. Apply is the ceiling, at about 590,000 a second for a group with its logs in memory.
- At full size the tail is slower machines, so work must move away from them: a fourth keeper, and a balancer that goes by capacity.
