# Timings of d131133 and before, as they were taken

The manual's page as it stood at d131133, with the load averages and the older builds that it has since dropped.

All are from one 32-core AMD EPYC virtual machine with one virtual disk, which ran one group of five,
the gateway and the load tool. **It was overloaded:** they had 20 of its cores, which they shared with builds and
simulations, and each table gives the load average. So the rates and tails are a floor, and say little of an idle machine.

## Holds through one gateway

`scripts/bench-gateway 6 512 768 1024`: the gateway has 8 cores, and wrk sends 1 KB holds with random
idempotency keys to 20 events of 250,000 seats, in a closed loop. Every answer was a 201. Three runs
each, at a load of 61 to 66.

| Connections | Thousand holds/s | p99 (ms) |
|---|---|---|
| 512 | 52, 43, 36 | 28.4, 31.4, 35.8 |
| 768 | 57, 46, 53 | 38.4, 50.1, 42.7 |
| 1,024 | 57, 64, 57 | 50.6, 43.3, 42.9 |

Run in turn with 1,024 connections, at a load of 70 to 79, release 14945a9 gave 44 and 53 thousand, and this build 40 and 38.

## Fifty million keys

`scripts/bench-gateway 20 1024 --keys 50e6` runs the same load, 20 s at a time. Holds expire after
10 s. Today's build has been run only to 9.4 million keys, at a load of 31 to 51: 49,000 to 102,000 holds/s, a p99 of 22 to 54 ms, and
1,047 to 1,145 MB a replica at the end.

**The rest of this section is of a build before the present [admission](../docs/protocol.md#pace)**, on all 32 cores.
Every answer was a 201. These are some of the 17 periods of one run.

| Keys (million) | Holds/s | p50 (ms) | p99 (ms) | A replica's memory, least and most (MB) | Load |
|---|---|---|---|---|---|
| 3.4 | 170,440 | 5.3 | 18.8 | 972 to 1,094 | 12 |
| 12.9 | 173,455 | 5.4 | 17.4 | 1,247 to 1,347 | 24 |
| 19.2 | 169,120 | 5.6 | 57.7 | 1,291 to 1,450 | 28 |
| 31.4 | 152,448 | 6.2 | 19.1 | 1,350 to 1,532 | 25 |
| 41.2 | 171,250 | 5.5 | 17.2 | 1,367 to 1,595 | 27 |
| 47.2 | 166,627 | 5.5 | 18.3 | 1,385 to 1,589 | 27 |
| 52.6 | 136,234 | 6.3 | 23.6 | 1,405 to 1,678 | 27 |

- **The rate** was 132,000 to 173,000 a second: 160,000 in the first eight periods, and 149,000 in
  the last nine.
- **The p99** was under 20 ms in 7 periods, 20 to 25 ms in 7, and 49 to 58 ms in 3, early and late alike.
- **Retries** of the first key and of 927 others, spread over the run, got their original bytes through
  another gateway, and 422 with other content. So they did after a restart of all five, which took 18 s.
- **Disk** grows by about 110 bytes a key on each replica, and a compaction can briefly need half as
  much again. Archiving an event frees its share.

This run had `--overflow /dev/shm`, for lack of room. All five logs were on the disk, but only two
replicas' checkpoints, so compactions competed less with the logs than they would on a single disk.

### Where memory levels off

The filters of known keys take two bytes a key, and [stop at 256 MiB](../docs/state.md#exactly-once). With 20
events they grow in steps of 80 MiB, the last at about 112 million keys. Two longer runs go past that:

| Keys (million) | 10 to 20 | 40 to 70 | 85 to 120 | 123 to 151 | 160 to 220 |
|---|---|---|---|---|---|
| A whole replica (MB) | 1,237 to 1,313 | 1,472 to 1,581 | 1,639 to 1,686 | 1,720 to 1,789 | |
| Its state alone (MiB) | 357 to 415 | 434 to 517 | 544 to 589 | 586 to 591 | 579 to 591 |

The first is `scripts/bench-gateway 20 1024 --keys 150e6 --replicas 1`, a group of one, and all 3,104
sampled keys kept their answers. The second is `service_speed 220000000 0 20`, with the server's
allocator (`LD_PRELOAD=libmimalloc.so.2`). Both kept their files on tmpfs. These figures leave out the
[shelves](../docs/state.md#exactly-once), which add up to 256 MiB. Beyond this, an event keeps
its orders and two bits for each hold in memory until it is archived.

## A rolling restart

`scripts/bench-restarts 100000 --seconds 18` restarts all five replicas in turn under 100,000
requests/s, with default settings. That takes 4 to 8 s. Eight runs of 1.8 million requests, by the load at their end:

| Load | Failed requests | Longest pause in answers (ms) | p99 of a run (ms) |
|---|---|---|---|
| 32, 36, 43 | 0 in each | 21 to 41 | 41 to 91 |
| 33, 35, 56 | 132,656; 277,783; 16,198 | 40 to 60 | 219, or over 1% failed |
| 71, 77 | 1,034,443; 1,252,701 | 57 to 93 | Most failed |

Every run passed the check. Calls are shed if the machine lacks the cores for the load, so these runs do not tell
how many failures the restarts themselves cause.

## A start after a power cut

`scripts/bench-starts cut CASE@RATE --returning 3` kills all five replicas under load, and starts three from a cold cache.
They shared one disk, and the machine's load was about 35:

| Case | A replica's state (MB) | First answer after (s) |
|---|---|---|
| `orders@200`, two runs | 84; 59 | 1.3; 2.8 |
| `events@50`, with 100,000 events | 142 | 2.8 |

The machine could not carry `orders@200`: nine calls in ten failed, so the state stayed small. A start also takes [about 1 s for each GB](../docs/state.md#damage-and-disk-errors) of state.

A replica logs how long each of these took.

## Whole seat maps during a sale

`scripts/bench-gateway 5 512 --maps 0,8,64,512`: beside 512 connections of holds, readers fetch the
250 KB maps of the same 20 events without a pause. Three runs each, at a load of 57 to 86.

| Readers | Their gateway | Thousand maps/s | Thousand holds/s | The holds' p99 (ms) |
|---|---|---|---|---|
| 0 | | | 42, 48, 48 | 39.6, 31.5, 30.9 |
| 8 | The same | 0.8, 0.9, 0.8 | 42, 50, 40 | 32.4, 29.2, 36.5 |
| 64 | The same | 2.0, 2.2, 2.8 | 33, 33, 45 | 64.5, 61.7, 33.3 |
| 512 | The same | 8.8, 7.6, 9.2 | 34, 30, 42 | 56.8, 59.8, 39.9 |
| 512 | Another | 8.1, 7.0, 7.4 | 56, 36, 56 | 26.5, 54.2, 33.3 |

Two of the runs had 273 and 160 error answers, of some 1.5 million each. The script does not keep their statuses.
With 512 readers a map takes 70 to 85 ms at the median. The gateway [paces and
shares](../docs/gateway.md#seat-maps) these reads. The library does not, so a caller of `ReadSeatMap` should
read the map once and then follow the changes.

## Every operation

`scripts/time_operations.py build/bin/tessera tessera-cluster`, in milliseconds, one request at a time,
at a load of 53 to 76. Each figure is the middle of three runs' medians of 7.

Small is 200 seats, holds of 2 and a payload of 100 bytes. Large is 249,600 seats with one CSV line
each, holds of 256, a payload of 16 KiB and a block of 12,480. The export has one order. "First use"
finds a new event by name, loads its labels and reads its totals.

| Operation | library, small | gateway, small | command line, small | library, large | gateway, large | command line, large |
|---|---|---|---|---|---|---|
| import | 4.5 | 5.2 | 35.5 | 358.9 | 390.4 | 445.0 |
| first use | 5.5 | 6.9 | 36.7 | 31.3 | 32.5 | 61.1 |
| hold | 1.7 | 2.5 | 37.4 | 1.9 | 3.2 | 56.7 |
| release | 1.5 | 2.0 | 36.0 | 1.8 | 2.5 | 35.3 |
| hold best | 1.7 | 2.5 | 40.2 | 1.8 | 2.2 | 56.0 |
| hold standing | 1.5 | 2.3 | 40.0 | 1.6 | 1.9 | 61.5 |
| extend | 1.9 | 2.3 | 40.4 | 1.7 | 1.9 | 41.1 |
| read hold | 1.5 | 2.7 | 38.7 | 1.5 | 2.0 | 60.4 |
| purchase | 1.6 | 3.0 | 37.9 | 2.6 | 2.7 | 40.5 |
| read order | 1.7 | 2.8 | 41.3 | 2.6 | 4.4 | 62.2 |
| find order | 2.2 | 2.7 | 36.1 | 4.3 | 3.7 | 62.8 |
| read buyer | 1.7 | 2.8 | 37.1 | 2.0 | 2.8 | 62.5 |
| export | 2.7 | 3.0 | 43.3 | 2.0 | 3.2 | 67.0 |
| refund | 2.1 | 2.6 | 37.3 | 2.3 | 3.0 | 37.0 |
| availability | 1.5 | 2.3 | 34.4 | 1.7 | 2.4 | 57.5 |
| seat map | 1.5 | 2.2 | 34.1 | 2.0 | 3.2 | 60.7 |
| manifest | 1.4 | 2.5 | 36.9 | 11.1 | 25.5 | 85.7 |
| manifest again | 1.6 | 3.6 | 37.6 | 10.4 | 3.8 | 81.6 |
| changes | 1.5 | 3.2 | 37.6 | 6.9 | 7.3 | 71.0 |
| block | 1.4 | 2.5 | 33.8 | 4.9 | 14.3 | 63.8 |
| list blocks | 1.4 | 2.2 | 35.5 | 2.5 | 2.7 | 58.7 |
| unblock | 1.5 | 3.1 | 36.6 | 5.0 | 15.5 | 62.1 |
| pause | 1.5 | 2.0 | 37.6 | 1.7 | 2.1 | 38.3 |
| resume | 1.4 | 4.0 | 36.5 | 1.7 | 2.1 | 43.5 |
| list events | 1.5 | 2.1 | 38.0 | 1.8 | 2.5 | 36.0 |
| archive | 2.6 | 5.1 | 37.7 | 5.6 | 15.0 | 50.9 |

The widest gap is the command line's: starting the program takes over 20 ms, most of it to load
shared libraries. On the largest event, a command that shows or takes seats spends 20 ms more on their
labels. A script that sends many requests should use the gateway.

## Corrections

From the same runs. The added seats are one row of 100, in a file that lists the whole venue again. A channel or a block
takes one section. "Next hold" is the first after a correction, for which the gateway reads the event's labels again.

| Operation | library, small | gateway, small | command line, small | library, large | gateway, large | command line, large |
|---|---|---|---|---|---|---|
| amend | 1.4 | 5.9 | 37.1 | 1.7 | 3.9 | 65.9 |
| next hold | 1.3 | 5.1 | 42.1 | 1.5 | 41.0 | 76.3 |
| rename | 1.4 | 3.4 | 33.4 | 1.9 | 2.8 | 36.7 |
| add seats, dry run | 3.1 | 4.8 | 39.2 | 343.5 | 331.0 | 411.9 |
| add seats | 3.6 | 7.6 | 41.3 | 362.6 | 410.4 | 434.2 |
| set aside | 2.0 | 2.7 | 42.4 | 7.5 | 5.3 | 81.7 |
| next hold in it | 1.7 | 5.3 | 38.8 | 2.1 | 40.8 | 83.9 |
| hold in it | 1.8 | 2.2 | 40.5 | 4.0 | 3.3 | 76.0 |
| open channel | 1.4 | 1.9 | 44.2 | 3.0 | 2.8 | 74.1 |
| block by name | 1.5 | 1.9 | 36.8 | 2.1 | 2.2 | 76.2 |
| erase payload | 1.3 | 2.0 | 37.4 | 1.5 | 1.9 | 53.3 |

Most of adding seats is the caller's reading of the file. This is the longest wait of another event's holds in the same group,
over five runs with 249,600 seats, at a load of 62 to 70:

| Adding a file of the whole venue | Adding a file of one row | Amending, setting aside, opening or blocking |
|---|---|---|
| 56 to 132 ms | 38 to 55 ms | 16 ms at most |

Erasures keep the replicas [wiping their logs and rewriting their state](../docs/state.md#erasure). These runs of `workloads/onsale.toml` had
one group with a `log_bytes` of 512 MiB, and 100,000 requests/s for 50 s. There were two of each, in turn, at a load of 52 to 65. All passed the check,
but the generator was late enough to make them [void](../docs/benchmarking.md#how-it-measures), and any cost of erasing is lost in that noise.

| | p50 (ms) | p99 (ms) | Failed, of 5 million |
|---|---|---|---|
| No erasure | 35, 20 | 138, 92 | 19,535; 0 |
| One every 5 s | 22, 34 | 94, 101 | 978; 10,135 |

## From the guarantees

Others answer for a failed replier within 250 ms in every simulated run, but loss is random, so that is no
bound. For one that reaches no client, after a stall and at 1% loss, the longest wait on 5,000 seeds of
`sim.Seeds/ReplierAfterAStall` was 188 ms.

| Each sync, on all five | From a leader's kill to the answers to calls made then | Test |
|---|---|---|
| 150 to 350 ms | 2.0 s, and at most 2.5 s | `sim.Seeds/SlowDisks`, on 1,000 seeds |
| 300 ms | 2.3 s, and at most 2.7 s | `faults.Disks.TheLeaderIsKilledWhile`, on one machine |
| 350 ms | 2.6 s, and at most 2.81 s | `sim.Seeds/SlowDisks`, on 1,000 seeds. Its disk takes no extra sync at a segment's end |

If the leader's disk hangs while the others' syncs take 150 to 350 ms, the longest wait of any call is
2.0 s, and at most 2.8 s on 3,000 seeds of `sim.Seeds/SlowDisks.ALeaderWhoseDiskHangs`.

**At that edge the 3 s are a measured result, not a bound**, since a deep queue still fills if clients hear of it late. With 20 Mbit/s and a 3 s queue, real processes
resumed within 2.0 s with 16 clients, and 2.6 s with 4,000. Of 100 simulated runs on a busy machine, two take up to 3.4 s, and of 100 with far followers, one takes 3.1 s.
The 3 s are the group's: with one call from each of thousands of clients ahead of it on such a link, a gateway has waited 3.2 s for an answer, and 5 s on paths of 240 ms.

The times of long paths, slow syncs and slow links add up, so each of those bounds assumes that the other two are ordinary.
All of them assume that replicas get to run. With pauses of 100 to 460 ms for seconds on end, a failover took 3.3 s. With five replicas
and four busy loops on two cores, full logs of 64 MiB waited 3.0 s for their checkpoints.

With every sync at 0.8 to 1.5 s, a failover costs its syncs: the longest wait of any call was 12.5 s in 80 simulated
runs, and real processes were once silent for 13.1 s. The answers stay right in all these cases.

- With 4,000 clients, 20 Mbit/s into each replica and one of them dead, a rush cut the answers to between a third and four fifths, and the group took 8 s to recover after it.
- All clients get the same window. So among thousands of thin clients, a busy one such as a gateway loses far more than its part of the excess, down to one call in each round trip. On paths of 240 ms one lost 70% of its calls, while thin clients lost 14%.
