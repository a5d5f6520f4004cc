# The figures that the manual of 0.2.0 gave

These are the manual's pages on performance and timings as they stood at 0.2.0, and its measurements of moves.
[Today's page](../docs/performance.md) keeps only the headlines.

## Performance

The figure that counts is answered requests a second at a p99 of 20 ms, with 1% loss, random 1 KB
payloads, skewed demand, default settings and every answer checked. [Benchmarking](../docs/benchmarking.md)
has the method. **The goal of 2,000,000 a second is missed** on every set of machines that Tessera has run on.
Five groups answer 1,100,000 to 2,100,000 a second at most, by the set. No rate from 250,000 up had a p99 of 20 ms.

These figures are of build d131133. Release 0.2.0 has been timed only on one machine, where its p99 at 100,000 a second is about 0.6 ms longer.

In the tables, rates are in thousands a second and waits in ms. "Shed" means that over 1% were. All runs passed the check, but for one whose check ran out of memory.

### Twenty-five machines

Five groups on 4-core AMD EPYC virtual machines, and 50 clients on 2-core ones. Datagrams have up to 59,972 bytes, and a tunnel
on each machine carries its traffic, and with the kernel's part uses more processor time than the replica. The machines share hosts with strangers, so speeds vary by the
hour, and processors by up to a factor of two. Runs last 8 to 16 s unless a row says otherwise.

```sh
tessera bench workloads/onsale.toml --config cluster.toml --rate 1500000 --share I/50 --first-host HOST
```

| Set | The floor, for a group | The probe's p50 and p99 |
|---|---|---|
| A | 250 to 300 MB/s | 4.1, 7.7 |
| B | About 250 MB/s | 3.4, 7.3 |
| C | 300 to 350 MB/s | 7.0, 15.5 |
| D | Under 250 MB/s. It carried 210 to 245 at most | 4.4, 10.4 |
| E | Under 250 MB/s. It carried 300 with a p99 of 62 | 3.9, 10.6 |
| F | About 300 MB/s | |

Sets A to C ran earlier tunings of that build. D and E ran at the same time as each other. On C, D and E the probe had a run of its own, since it is no light load.
From C on, build 14945a9 ran in turn with it.

| Set | Offered | Answered | p50 | p99 | Build 14945a9: answered; p50; p99 |
|---|---|---|---|---|---|
| C | 100 | All | 10 | 20 | |
| C | 500 | All | 13 | 26 | All; 14; 28 |
| A | 1,000 | All | 20 | 45 | 999; 21; 52 |
| B | 1,000 | All | 21 | 41 | All; 22; 49 |
| C | 1,000 | 1,000 | 18 | 35 | All; 20; 41 |
| D | 1,000, three runs | 999 to all | 18 to 20 | 60, 79, 47 | All; 21 to 23; 63, 49, 48 |
| F | 1,000, for ten minutes, unchecked | 999 to 1,000 in each minute | A mean of 14 to 15 | | |
| C | 1,500, two runs | 1,499, all | 22, 20 | 56, 42 | 1,499, all; 30, 26; 77, 58 |
| E | 1,500, six runs | 1,471 to 1,499 | 25 to 34 | 78 to 117, and shed twice | 1,423 to 1,486; 33 to 42; 346, and shed five times |
| C | 2,000, two runs | 1,967, 1,985 | 43, 37 | Shed, 131 | 1,815; 53; shed |
| D | 2,000, three runs of 60 s | 1,181, 1,007, 1,059 | 92 to 217 | Shed | **1,173, 1,128, 1,164**; 98 to 126; shed |
| E | 2,000, three runs | 1,777 to 1,837 | 56 to 66 | Shed | 1,585 to 1,639; 63 to 73; shed |
| C | 2,400 | 2,100 | 65 | Shed | 1,900; 67; shed |

A payload had 3.0 to 3.1 copies from 500,000 a second up. At 1,500,000 a second, 45% of requests were granted holds, 25% releases, 4% purchases and 24% refusals, and a replica used about one core.

| Set | Variant | Offered | Answered | p50 | p99 |
|---|---|---|---|---|---|
| C | Five copies | 1,000 | All | 19 | 39 |
| D | The same, three runs | 1,000 | 795 to 934 | 49 to 78 | Shed |
| E | The same, three runs | 1,000 | 995 to 999 | 20 to 22 | 82, 61, 106 |
| D | The control `spread = "leader"`, two runs | 250 | 249, 250 | 19, 16 | 175, 164 |
| E | The same, three runs | 250 | 247 to 250 | 23 to 28 | Shed, 319, 226 |

Where a machine could not take five copies, its door shut, and payloads had 3.8 to 4.9. In the control, crowded leaders handed over 5 to 10 times a run, which sets its p99.

The limit is the machines' processor time, of which a replica's machine uses 2.1 cores at 500,000 a second and 2.7 at 1,500,000. No stage stands out. The slowest 1% mostly met a machine that stalled, and the 1% loss adds about 2 ms to the p99.

| Set C at 1,250,000/s | Body | Trips | Entry | Append | Log | Mark | Commit | Apply | Keeper |
|---|---|---|---|---|---|---|---|---|---|
| The median | 5.3 | 4.3 | 2.3 | 0.1 | 1.5 | 0.4 | 1.6 | 1.8 | 1.0 |
| The slowest 1% | 7.5 | 7.3 | 6.8 | 0.5 | 2.6 | 0.5 | 3.0 | 3.5 | 11.5 |

#### Other loads

One run each, on set E.

| Load | Offered | Answered | p50 | p99 | |
|---|---|---|---|---|---|
| 400 clients | 750 | All | 27 | 105 | 50 clients had a p50 of 15 |
| 400 clients | 3,000 | 1,503 | 332 | Shed | No second had under 1,318 |
| 4,000 clients | 750; 1,500 | 671; 800 | 67; 150 | Shed | The generators fell behind, so both are void. No group collapsed |
| Through a gateway on each client machine | 400 | All | 14 | 44 | The library had 33. A gateway and its generator fill a 2-core machine at about 12,000 a second |
| `bought.toml`, for two minutes | 750 | 747 | 24 | 81 | |
| `bought.toml` | 1,100 | 1,000 | 45 | Shed | |
| `moving-demand.toml`, for 60 s | 1,350 | 1,272 | 30 | Shed | The busiest group came from 1.4 times the mean to 1.06 in 2 s, and from 1.9 in 9 s. After the second change it came from 1.6 only to 1.4 in 20 s |
| Three more rushes on a cluster that has served one | 1,400 | 1,380 to 1,398 | 24 to 26 | | The worst group's p99 was 115 to 188 in the first second, and mostly 60 to 110 later |

#### Faults

In one group of the five.

| Set, offered | Fault | Shed | Longest silence | The worst group's p99 in each second |
|---|---|---|---|---|
| C, 1,250 | A follower dies for 5 s | None | 17 | At most 59, against a usual 38 |
| C, 1,250 | A follower returns empty after 5 s | None | 15 | 102 as it died, and at most 53 afterwards |
| C, 1,250 | The leader dies for 5 s | None | 239 | 328 and 197, then as usual |
| E, 1,000 | Two followers are cut off for 10 s | None | 25 | At most 119, against a usual 45 |
| E, 1,400 | A follower dies for 20 s | 13,000 | 26 | At most 119, against a usual 70 |
| E, 1,400 | It returns empty | 52,000, most of them 5 s after its return | 22 | At most 164 |
| E, 1,400 | The leader dies for 6 s, two runs | 174,000, 123,000 | 237, 225 | Up to 819, for 2 s |

Set E sheds now and then at that rate with no fault. After real power cuts on whole groups under a light load, the first answer came 0.8 to 2.0 s after a majority's start. With 100,000 events it took 2.2 s on one machine.
A group that was killed whole at 280,000 a second answered after 1 s, but at a fifth of that rate for 4 s.

#### Twenty groups

100 replicas and 200 clients, all started first, and loaded in turn with five groups of the same machines. One run each.

| Groups | Offered | Answered | p50 | p99 |
|---|---|---|---|---|
| 5 | 1,000 | 999 | 16 | 57 |
| 20 | 3,600 | 3,597 | 30 | 251 |
| 5 | 2,000 | 1,455 | 95 | Shed |
| 20 | 8,000; the generators fell behind | 5,436 | 98 | Shed |

#### One group, and a peer

Five replicas and ten client machines, with a floor of at least 300 MB/s. Aeron Cluster 1.52.2 ran in turn with Tessera, three times and with three different leaders. It synced at level 1, batched up to 56 requests, and had a service
that only replies, no loss and no encryption. **Its settings were not tuned to these machines**, so it may do better. Its leader sends every byte four times, as in our control, which does about as well.

| | Offered | Answered | p99 |
|---|---|---|---|
| Tessera | 100 | All | 20, 19, 25 |
| Tessera | 300 | All | 35, 47, 54 |
| Aeron Cluster | 25 | All | 21, 17, 45, at its worst client |
| Aeron Cluster | 50 | It fell behind by a second or more in each run | |
| Aeron Cluster | 100 | 30 to 67 | |

### One machine

A quiet 32-core AMD EPYC virtual machine, which holds one group and the generator. Its floor was about 350 MB/s, set by a disk whose speed varied between runs.
Three runs each. `onsale.toml` has 80 events and 16 clients, and ran in turn with build 14945a9.

| Offered | Answered | p99 | Cores, the busiest replica | Build 14945a9: answered; p99; cores |
|---|---|---|---|---|
| 400 | All, 359 (void), all | 10, shed, 23 | 1.18 | All; 10, 15, 35; 1.20 to 1.29 |
| 700 | All, 652, all | 51, shed, 61 | 1.73 to 1.88 | All, 668, 687; 35, shed, shed; 1.74 to 1.82 |

`rush.toml` goes from 50,000 a second to the rate below for 3 s, and back:

| Clients | Offered | Answered in each second of the rush | Refusals: p99.9, worst | p99 in the second second after it |
|---|---|---|---|---|
| 2,000 | 1,000 | 465 to 590 | 52 to 68, 104 | 11 to 15 |
| 4,000 | 1,000 | 366 to 537 | 54, 106 | 8 to 10 |
| 10,000 | 1,000 | 295 to 363 | 62 to 96, 251 | 26, 8, 8 |
| 4,000, retrying after 100 ms | 600 | 397 to 496 | 56, 126 | 7 to 11 |
| 4,000, with the leader killed after 1 s | 1,000 | 461 to 514, then 324 to 437 | 283, 354 | 9 to 11 |

Build 14945a9 answers next to nothing in a rush of 200,000 a second from 4,000 clients. Under a steady load on d131133, 2,000 clients get 200,000 a second at a p99 of 23 to 28 ms, and 400 clients get 400,000 at 28 to 34.
The limit there is each replica's own thread, which is busy 99% of the time, a third of it sending answers.

[Timings](#timings) has the gateway, whole seat maps, and every operation's wait.

## Timings

What a caller waits for, through the [gateway](../docs/gateway.md), the [library](../docs/client.md) and the
[command line](../docs/cli.md). [Performance](#performance) has the replicas' own figures.

All are from one 32-core AMD EPYC virtual machine with one virtual disk, which ran one group of five,
the gateway and the load tool. It ran nothing else, except under "Many keys" and in the last two tables. There they had 20 of its cores, and shared those with other heavy work, so those figures are a floor.

### Holds through one gateway

`scripts/bench-gateway 6 512 1024`: the gateway has 8 cores, and wrk sends 1 KB holds with random
idempotency keys to 20 events of 250,000 seats, in a closed loop. Every answer was a 201. Three runs each.

| Connections | Thousand holds/s | p99 (ms) |
|---|---|---|
| 512 | 111, 108, 112 | 11.2, 11.1, 11.7 |
| 1,024 | 132, 138, 130 | 17.5, 18.9, 19.1 |

### Many keys

`scripts/bench-gateway 20 1024 --keys 50e6` runs the same load, 20 s at a time. Holds expire after 10 s. Up to 9.4 million keys it gave
49,000 to 102,000 holds/s and a p99 of 22 to 54 ms, and a replica ended with 1,047 to 1,145 MB of memory.
Disk grows by about 110 bytes a key on each replica, and a compaction can briefly need half as much again. Archiving an event frees its share.

#### Where memory levels off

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

### A rolling restart

`scripts/bench-restarts 100000 --seconds 18` restarts all five replicas in turn under 100,000
requests/s, with default settings. In three runs of 1.8 million requests none failed. Answers paused for 15 to 35 ms at most,
and a run's p99 was 10 to 13 ms. Calls are shed if the machine lacks the cores for the load.

### A start after a power cut

`scripts/bench-starts cut CASE@RATE --returning 3` kills all five replicas under load, and starts three from a cold cache.
They shared one disk. Three runs each:

| Case | A replica's state (MB) | First answer after (s) |
|---|---|---|
| `orders@200` | 1,174 to 1,219 | 2.2, 1.9, 2.0 |
| `events@50`, with 100,000 events | 137 | 1.5, 1.6, 1.8 |

No call failed. A start loads every live order, but [reads few of their payloads](../docs/state.md#damage-and-disk-errors).
A replica logs how long that took. `scripts/bench-large-state` times a rebuild, a restart and a power cut with gigabytes of state.

### Whole seat maps during a sale

`scripts/bench-gateway 5 512 --maps 0,8,64,512`: beside 512 connections of holds, readers fetch the
250 KB maps of the same 20 events without a pause. Three runs each.

| Readers | Their gateway | Thousand maps/s | Thousand holds/s | The holds' p99 (ms) |
|---|---|---|---|---|
| 0 | | | 111, 111, 111 | 11.1, 11.7, 10.7 |
| 8 | The same | 1.5, 1.6, 1.6 | 102, 102, 104 | 12.8, 14.5, 13.8 |
| 64 | The same | 3.3, 3.6, 3.2 | 107, 100, 102 | 14.7, 15.3, 15.1 |
| 512 | The same | 12.5, 12.5, 12.4 | 96, 93, 92 | 17.1, 20.7, 20.4 |
| 512 | Another | 13.6, 12.9, 14.3 | 105, 103, 101 | 12.0, 12.8, 12.2 |

No answer was an error. With 512 readers a map takes 44 to 50 ms at the median. The gateway [paces and
shares](../docs/gateway.md#seat-maps) these reads. The library does not, so a caller of `ReadSeatMap` should
read the map once and then follow the changes.

### Every operation

`scripts/time_operations.py build/bin/tessera tessera-cluster`, in milliseconds, one request at a time. Each figure is the middle of three runs' medians of 7.

Small is 200 seats, holds of 2 and a payload of 100 bytes. Large is 249,600 seats with one CSV line
each, holds of 256, a payload of 16 KiB and a block of 12,480. The export has one order. "First use"
finds a new event by name, loads its labels and reads its totals.

| Operation | library, small | gateway, small | command line, small | library, large | gateway, large | command line, large |
|---|---|---|---|---|---|---|
| import | 3.6 | 4.3 | 22.8 | 498.8 | 577.8 | 558.2 |
| first use | 3.8 | 4.8 | 23.0 | 19.8 | 29.7 | 49.0 |
| hold | 1.3 | 1.7 | 22.9 | 1.5 | 2.4 | 45.0 |
| release | 1.4 | 1.7 | 23.4 | 1.3 | 1.8 | 23.5 |
| hold best | 1.3 | 1.8 | 25.9 | 1.3 | 1.9 | 45.0 |
| hold standing | 1.4 | 1.6 | 23.7 | 1.3 | 1.7 | 45.2 |
| extend | 1.2 | 2.0 | 22.3 | 1.2 | 1.7 | 26.0 |
| read hold | 1.3 | 1.5 | 24.0 | 1.3 | 1.7 | 46.8 |
| purchase | 1.3 | 1.6 | 26.1 | 1.8 | 2.3 | 24.7 |
| read order | 1.6 | 1.8 | 26.9 | 1.8 | 2.3 | 53.3 |
| find order | 1.6 | 1.8 | 25.3 | 1.7 | 2.5 | 48.9 |
| read buyer | 1.3 | 1.8 | 24.9 | 1.2 | 1.8 | 49.7 |
| export | 1.7 | 1.9 | 25.4 | 1.7 | 2.5 | 47.7 |
| refund | 1.2 | 1.7 | 27.0 | 1.1 | 2.0 | 22.6 |
| availability | 1.4 | 1.6 | 22.7 | 1.2 | 1.8 | 46.0 |
| seat map | 1.2 | 1.4 | 22.6 | 1.6 | 3.3 | 55.7 |
| manifest | 1.2 | 1.8 | 21.0 | 7.7 | 20.5 | 65.2 |
| manifest again | 1.3 | 1.7 | 24.8 | 7.5 | 3.0 | 65.3 |
| changes | 1.2 | 1.5 | 28.0 | 2.1 | 4.4 | 53.3 |
| block | 1.3 | 2.0 | 24.0 | 5.0 | 12.5 | 49.6 |
| list blocks | 1.2 | 1.6 | 28.6 | 1.3 | 2.3 | 56.0 |
| unblock | 1.2 | 2.0 | 23.5 | 4.7 | 14.5 | 46.7 |
| pause | 1.3 | 1.7 | 23.5 | 1.3 | 2.2 | 24.8 |
| resume | 1.2 | 1.8 | 24.7 | 1.2 | 1.8 | 24.7 |
| list events | 1.2 | 1.5 | 21.5 | 1.2 | 2.0 | 23.5 |
| archive | 2.6 | 4.1 | 24.9 | 2.4 | 8.4 | 30.1 |

The widest gap is the command line's: starting the program takes over 20 ms, most of it to load
shared libraries. On the largest event, a command that shows or takes seats spends 20 ms more on their
labels. A script that sends many requests should use the gateway.

### Corrections

From the same runs. The added seats are one row of 100, in a file that lists the whole venue again. A channel or a block
takes one section. "Next hold" is the first after a correction, for which the gateway reads the event's labels again.

| Operation | library, small | gateway, small | command line, small | library, large | gateway, large | command line, large |
|---|---|---|---|---|---|---|
| amend | 1.2 | 3.0 | 24.3 | 1.2 | 4.7 | 52.1 |
| next hold | 1.2 | 3.4 | 24.3 | 1.2 | 45.0 | 66.1 |
| rename | 1.2 | 4.3 | 22.8 | 1.3 | 5.1 | 23.6 |
| add seats, dry run | 2.8 | 2.8 | 23.0 | 483.0 | 453.7 | 541.3 |
| add seats | 2.8 | 4.5 | 25.2 | 497.0 | 561.9 | 585.3 |
| set aside | 1.2 | 1.8 | 25.1 | 3.3 | 5.8 | 69.7 |
| next hold in it | 1.3 | 3.7 | 27.1 | 1.9 | 42.6 | 56.9 |
| hold in it | 1.4 | 1.8 | 27.1 | 1.7 | 2.4 | 59.6 |
| open channel | 1.3 | 1.7 | 24.0 | 2.1 | 2.8 | 59.6 |
| block by name | 1.3 | 1.6 | 23.4 | 1.6 | 2.3 | 57.3 |
| erase payload | 1.3 | 1.5 | 23.3 | 1.3 | 1.8 | 38.3 |

Most of adding seats is the caller's reading of the file. This is the longest wait of another event's holds in the same group,
over five runs with 249,600 seats:

| Adding a file of the whole venue | Adding a file of one row | Amending, setting aside, opening or blocking |
|---|---|---|
| 56 to 132 ms | 38 to 55 ms | 16 ms at most |

Erasures keep the replicas [wiping their logs and rewriting their state](../docs/state.md#erasure). These runs of `workloads/onsale.toml` had
one group with a `log_bytes` of 512 MiB, and 100,000 requests/s for 50 s. There were two of each, in turn. All passed the check,
but the generator was late enough to make them [void](../docs/benchmarking.md#how-it-measures), and any cost of erasing is lost in that noise.

| | p50 (ms) | p99 (ms) | Failed, of 5 million |
|---|---|---|---|
| No erasure | 35, 20 | 138, 92 | 19,535; 0 |
| One every 5 s | 22, 34 | 94, 101 | 978; 10,135 |

## Moves

With build d131133, on one 32-core AMD EPYC virtual machine that holds all replicas and the generator, with the data in memory (`--dir /dev/shm`).
Every run passed the check. [Performance](#performance) has 25 machines.

| Case | Load | Result |
|---|---|---|
| `moving-demand.toml`, five groups, 16 clients | 200,000/s | 24 moves of 93 MB in all. From 5 s after each change the busiest group was offered at most 1.06 times the mean |
| The same for 30 s, with one change | 400,000/s; 800,000/s | At most 1.05 times the mean in both. At 800,000/s, 0.02% of calls were shed |
| A sixth group joins: `scripts/bench-moves sixth` | 200,000/s, which does not fill the five | It had 0.85 of its share 4.4 s after it was ready, and 0.96 in the end |
| The same | 600,000 to 1,000,000/s, of which that machine served about 260,000 | It got no share in 35 s, in three runs |
| `one-show.toml`, one group, 16 clients, 8 s | 1,000,000/s offered | 863,000/s answered, against 825,000 for `onsale.toml` with 80 events. A third of its requests are reads |
| 250,000 seats and 10 million results move: `scripts/bench-moves big` | 170,000/s on that event, and 40,000 on others | 350 MB in 6 s. It was frozen for 2 to 3 ms, its longest wait was 37 ms, and no call failed |

The other rows but the last are one run each, and the generator fell behind for the sixth group and for `one-show.toml`. The last is four runs.
In those, other events' p99 for each second averaged as follows, in ms:

| Their group | The 10 s before the move | During it | After it |
|---|---|---|---|
| The source | 7.8 to 9.1 | 6.7 to 8.0 | 3.9 to 7.9 |
| The target, which then carries the event | 4.8 to 5.6 | 4.6 to 5.7, at most 8% more | 7.2 to 11.4 |

In four more runs the machine's host was short of processors. The target's p99 was then from half to twice what it had been, and in one of
them 0.4% of the event's calls failed. Moves have not been timed on disks.
