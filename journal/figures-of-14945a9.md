# The figures of 14945a9

The figure that counts is answered requests a second at a p99 of 20 ms, with 1% loss, random 1 KB
payloads, skewed demand, default settings and every answer checked. [Benchmarking](../docs/benchmarking.md)
has the method.

**On a quiet network, 25 machines meet the goal of 2,000,000 a second**, at a p99 of 17 ms for a minute.
Over ten minutes they just miss it, at 20.5 ms. On a busy network they shed up to 7% at that rate. Twenty groups
answer up to 8,800,000 a second, and miss their goal. One group answers 3.6 times what Aeron Cluster does.

## Twenty-five machines

Five groups on 4-core AMD EPYC virtual machines, and 50 clients on 2-core ones. Datagrams have up to 59,972
bytes, and a tunnel on each machine carries its traffic. The machines share hosts with each other and with
strangers, so speeds vary by the hour, and processors by up to a factor of two. Every run passed the check, and
none had an election. The command, at commit 35537f1, is:

```sh
tessera bench workloads/onsale.toml --config cluster.toml --rate 2000000 --share I/50 --first-host HOST
```

**The floor** was 500 MB/s a group, with 59,000-byte bodies in steps of 5 s. At 600, 1.4% of bodies took over 20 ms.

| Offered (thousands/s) | Seconds | Shed | p50 (ms) | p99 (ms) | p99.9 (ms) | Changed state |
|---|---|---|---|---|---|---|
| **2,000, three runs** | 60 | | 8.5, 8.2, 8.4 | **16.9, 16.6, 17.1** | 23, 54, 55 | 61% |
| 2,000, with `inventory.replace_at_sold=0.3` | 600 | | 9.8 | 20.5 | 29 | 72% |
| 1,500; 2,000 | 15 | | 7.4; 8.4 | 14.0; 16.6 | 19; 24 | 74; 71% |
| 2,300, four runs | 15 | | 8.9 to 9.1 | 39.4, 19.8, 18.4, 17.7 | 85, 49, 27, 24 | 69% |
| 2,600 | 15 | | 10.0 | 23.7 | 66 | 67% |
| 2,800 | 15 | | 10.8 | 38.9 | 95 | 66% |
| 3,000 | 15 | 0.004% | 13.5 | 58.4 | 99 | 65% |
| 3,400 | 15 | 0.9% | 17.6 | 315 | Infinite | 63% |
| 3,900 | 15 | 6.9% | 46 | Infinite | Infinite | 57% |
| **1,600, five copies** | 15 | | 7.9 | **19.3** | 75 | 73% |
| **3,000, `json`** | 20 | | 9.4 | **18.4** | 26 | 64% |

The best rate is 2,300,000/s at a p99 of 20 ms, in three runs of four, which is 92% of the floor. At 50 ms it is
2,800,000/s. Five copies and `json` were tried at one rate each, and five copies' rate is 64% of the floor. In the other
rows a payload had 3.0 to 3.1 copies. In half of the runs, some of the first four seconds had a p99 of 50 to 100 ms,
which sets a short run's p99. The floor's first two steps were slow too, and why is not known.

In the 60 s runs, 36% of requests were granted holds, 21% releases, 3.5% purchases, 1% repeats and 38% refusals.
A replica took in 263 MB/s and used 0.9 cores and 1.9 GB. The rest of its machine, chiefly the tunnel, used 1.4 cores.
Leaders sent 20% of the replies and under 1% of the repairs.

The 10-minute run answered and checked all of 1.2 billion requests, read back 50.4 million orders, and archived 7,115
events. The median second had a p99 of 17.4 ms in the first minute, and 19.5 to 20.5 in each later one. The longest wait
was 95 ms. A replica took 1.1 to 1.3 cores. Its memory stayed at 1.9 to 2.0 GB, and its disk peaked at 3.2 to 4.5 GiB in the
first half and 3.2 to 4.2 in the second.

### On a busy network

The limit is the network into a replica. At 2,000,000/s a replica needs 265 MB/s, so a floor of 250 to 300 leaves no
room. The first two rows are of the same 25 replicas as above, nine minutes after the long run, when they were part of the
[larger cluster](#growth). The others are of 8-core replicas on another day, with a floor of 250 to 300 MB/s.

| Offered (thousands/s) | Commit | Seconds | Answered | Shed | p50 (ms) | p99 (ms) | Purchases' p99 |
|---|---|---|---|---|---|---|---|
| 2,000 | 35537f1 | 15 | 1,989 | 0.5% | 14.4 | 212 | 94 |
| 2,800 | 35537f1 | 15 | 2,089 | 25% | 77 | Infinite | 130 |
| 2,000, three runs | bf09d05 | 60 | 1,864, 1,926, 1,938 | 6.8, 3.7, 3.1% | 41, 35, 35 | Infinite | 101, 93, 93 |
| 2,000, events replaced at 30% sold | bf09d05 | 600 | 1,978 | 1.1% | 24 | Infinite | 83 |
| 1,400 | bf09d05 | 20 | All | | 13.5 | 47.7 | 43 |
| 1,000, two runs | bf09d05 | 10, 20 | All | | 12.8, 11.5 | 30.7, 36.6 | |
| 600 | bf09d05 | 20 | All | | 10.3 | 32.7 | 33 |
| 1,000, five copies | Near bf09d05 | 30 | All | | 13.1 | 30.5 | 30 |
| 1,250, five copies | Near bf09d05 | 30 | 1,246 | 0.3% | 17.7 | 151 | 77 |
| 2,600, `json` | Near bf09d05 | 30 | 2,581 | 0.7% | 27 | 193 | 73 |

No rate met 20 ms on that day, and crowded leaders caused up to three elections a run. With five copies, a machine that
cannot take in the whole stream falls behind until the load drops, so those two runs had 4.8 and 4.4 copies. The long run
checked 1.19 billion answers in 1.9 to 2.0 GB of memory and at most 6.8 GiB of disk a replica.

## Growth

Twenty groups on 100 of the 4-core machines, and 75 clients on more of them, within half an hour of the first table and at
its commit. Runs last 15 s, and add `--set inventory.copies=4 --set users=160000000 --set clients=75`. Every run passed the check.

| Offered (thousands/s) | Answered | Shed | p50 (ms) | p99 (ms) | Purchases' p99 | Changed state |
|---|---|---|---|---|---|---|
| 4,000 | 3,999 | 0.01% | 10.1 | 25.4 | 25 | 78% |
| 5,000 | 4,999 | Under 0.01% | 10.1 | 24.7 | 25 | 76% |
| 5,000, from 50 clients | 4,982 | 0.4% | 11.2 | 135 | 77 | 76% |
| 5,800 | 5,785 | 0.2% | 13.0 | 88 | 65 | 74% |
| 6,500 | 6,492 | 0.1% | 12.9 | 72 | 54 | 73% |
| 8,400 | 8,220 | 2.1% | 17.2 | Infinite | 152 | 68% |
| 10,500 | 8,822 | 16% | 52 | Infinite | 137 | 56% |

Payloads had 3.0 to 3.1 copies. A crowded leader handed over in two runs. A run of 8,400,000/s from 50 clients was void.

| | 5 groups | 20 groups | Ratio |
|---|---|---|---|
| Best rate at a p99 of 20 ms | 2,300,000 | None, down to 4,000,000 | |
| Best rate at a p99 of 50 ms | 2,800,000 | 5,000,000 | 1.8 |
| Most answered | 3,630,000 | 8,822,000 | 2.4 |
| The floor, over all groups | 2,500 MB/s | 5,000 MB/s | 2.0 |
| Most answered, with 5 groups measured again inside the larger cluster | 2,089,000 | 8,822,000 | 4.2 |

**The goal of 3.6 times is missed.** The network carried half as much to each machine once the cluster had grown, even while 15 of the
groups were idle, and the floor fell with it. The last row compares the two sizes on that slower network, but it has one run on each
side, both overloaded. No replica used over 1.5 cores, and no group had over 1.13 times its share of the answers.

The number of clients costs too, since each sends each group its own small bodies. Five groups at 2,000,000/s had a p99 of
17 ms with 50 clients, 23 with 100, and 25, 30 and 43 with 150. In the source, `journal/growth.md` has the evidence.

## One group, and Aeron Cluster

Five 8-core virtual machines and seven clients, shortly before commit fdbffa6, with
`--set inventory.events=80 --set users=8000000`, in runs of 12 to 15 s within ten minutes.
The floor was 400 MB/s. Aeron 1.52.2 has sync level 1, a service that only replies,
batches of up to 56 requests, and neither loss nor encryption. It had 19 minutes of tuning.

| System | Best rate at a p99 of 20 ms | Other rates in thousands, and their p99 |
|---|---|---|
| Defaults | **200,000** (18.8 ms) | 250: 27. 300: 30. 350: 41 |
| Five copies | 220,000 (19.8 ms) | 260: 24. 300: 32 |
| The control, `spread=leader` | 55,000 (18.0 ms) | 70: 9% shed |
| Aeron Cluster, two runs | 55,000 (15.8, 13.7 ms) | 65: 817, 168. 80: 19.8, 424. From 55 up, followers tend to fall behind |

| Target | Result |
|---|---|
| 2.5 times the control | Met: 3.6 |
| Twice Aeron | Met: 3.6, or 2.5 against its best single run. Some pairs of these machines carry only 50 to 70 MB/s, which limits any leader that forwards |
| Five copies at 85% of the floor | **Missed**: 55%, and at least 75% at a p99 of 50 ms |

Three copies wait for the slowest of three, so below the network's limit they are no quicker than five. An hour
earlier, an instrumented build with default settings had a p99 of 16.8 ms at 300,000/s, and 20.9 and 25.2 at 380,000.

## Links of 1 Gbit/s

One machine, with each replica in a network namespace whose link is capped, and its data in memory. So only
the links limit it. Runs last 20 s. The floor was 118 MB/s.

```sh
sudo DIR=/dev/shm scripts/capped-links 1000 scripts/bench-links 172000 [copies=all]
```

| System | Rate | p99 (ms) |
|---|---|---|
| Defaults | 172,000 | 2.2, 2.2, 2.2. At 160,000, one of three runs had 48, beside other work |
| Five copies | 108,000 | 17.9, 2.2, 2.3. At 114,000: 3.7 |
| The control | 27,000 | 8.2, 8.3, 8.2. At 29,500: 144 |
| Aeron Cluster | 29,500 | 18.4, 15.6, 17.1, 15.6 |
| Aeron Cluster with IP multicast, which the virtual machines lack | 117,000 | 10.0, 13.2, 16.7 |

## One machine

A 32-core AMD EPYC virtual machine, with all replicas and the generator on it, and one virtual disk.
Unless a row says otherwise: commit 9c7c5e3, one group, `onsale.toml` with 80 events and 16 clients,
default settings, random 1 KB payloads, 1% loss and datagrams of up to 65,507 bytes. Every run passed
the check. Each row's command is `scripts/sweep --seconds 8 --series p CASE@RATE`, with the rate in
thousands a second. `scripts/plot-sweep` draws the plots, which are of commit 67c37f1.

**The floor**, with 59,000-byte bodies in steps of 50 MB/s, was 350 MB/s twice and lower once. It never held
400. The disk limits it. The host has other tenants, and they move a p99 by a factor of two or more. The last
column is of commit 67c37f1 on a quieter host, whose floor was 350 to 400.

| Case | Rate (thousands/s) | p50 (ms) | p99 (ms) | Changed state | Quieter host: rates and their p99 |
|---|---|---|---|---|---|
| `onsale`, three runs§ | 400 | 5.9, 6.2, 7.1 | 9.7, 19.9, 13.5 | 78% | 400: 8.0, 10.4, 14.0 |
| `onsale`, three runs‡ | 500 | 9.0, 10.3, 8.3 | 27.0, 24.5, 18.9 | 75% | 500: 17.4, 17.3. 560: 26. 650: 49 |
| `onsale+minute`, three runs of 60 s§ | 400 | 6.1, 6.4, 7.1 | 10.6, 11.8, 13.2 | 65% | |
| The tag `baseline` | | | | | 200: 15.7. 300: 23.8. 400: 48.9, 66.8, 41.0 |
| `five`, five copies, three runs‡ | 320 | 7.7, 6.9, 7.7 | 16.9, 13.0, 14.6 | 80% | 320: 10.9 |
| `five` | 400 | 12.9 | 43.5 | 78% | 400: 15 |
| `leader`, the control | 200 | 8.1 | 18.6 | 85% | 200: 13.5. 260: 40 |
| `writes`, four runs† | 380 | 7.0 to 20.1 | 32.7, 46.0, 14.1, 33.5 | 99% | 380: 19.3. 440: 26 |
| `show` | 520 | 11.3 | 21.6 | 9% | 520: 14.1 |
| `mtu`, 1,472 bytes | 400 | 7.4 | 14.1 | 78% | 400: 13.7. 500: 23 |
| `json`, 32 clients | 600 | 10.3 | 22.2 | 72% | 600: 12.6 |
| `tiny`, no payload | 800 | 3.6 | 8.9 | 68% | 800: 9.3 |
| `large`, 16 KiB | 28 | 5.8 | 18.0 | 94% | 28: 9.4 |
| `unbatched`, 1,000 clients | 70 | 3.5 | 15.2 | 91% | 60: 32.5 |
| `events`, 10,000 events, five runs¶ | 400 | 6.6 to 7.4 | 20.2, 13.4, 13.2, 14.7, 13.1 | 85% | 400: 13.8 |
| `lossless` | | | | | 500: 17.9 |
| `bursts`, 5% loss | | | | | 400: 11.0 |

‡ Here and below: commit 03d4ae3 or 068613a, on hosts whose floor was not measured.

§ Here and below: commit 1153fa8, on a host whose floor was not measured. Taking turns with it, fa29036 had p99s of 8.6, 13.9 and 12.7 ms,
and 10.6, 13.9 and 12.6 over a minute.

¶ Here and below: the code of commit 9000166, on hosts whose floor was not measured. The `events` runs end before the first compaction. While the five
replicas compact, their shared disk is near its limit, and longer runs **miss** 20 ms: commit 0d066dd had p99s of 24, 48 and 37 ms over 30 s, and shed 0.1% once.

† Three of the runs are from another, busier host, whose floor was not measured. One thousand clients that cannot batch
fell behind at 90,000/s in every run of commit 35537f1. Most of a replica's thread then goes to the kernel, for one datagram a request.

![Wait against load](one-machine-load.svg)

| Target | Result |
|---|---|
| Five copies at 80% of the floor | Met on the quieter host, at 100% in one run. 320,000/s held in all three runs‡, and in one of three on the busiest host |
| Defaults at 1.25 times the floor | 1.43 in one run of three, and 1.14 in all three, at 9c7c5e3. Just met on the quieter host, where it was 1.6 at a p99 of 50 ms, and the gain over `baseline` at 20 ms was 1.7 to 2.5 times. Over a minute, 400,000/s held in all three runs§, and at fa29036 in five of six |
| 1.2 cores a replica at 400,000/s§ | **Missed**: 1.21, 1.21 and 1.29, and 1.26 to 1.33 over a minute, against 2.1 for `baseline`. In an earlier build's minute of 1.33 cores, the replica thread took 0.51, apply 0.40, checkpoints and compaction 0.17, the log 0.14 and old results 0.11 |
| 2 GB a replica; leader within 15% of a follower§ | Narrowly met: 1.91 GB, and 1.94, 1.97 and 1.94 over a minute, where fa29036 had 2.01 each time. The busiest is within 4% of the idlest. In the control it is 64% above |
| Other workloads at 75% of `onsale.toml` | Met on the quieter host: all writes 76%, small datagrams 80%, one show 104% |
| Leader killed 20 times (`kills@400`)¶ | In three runs, the longest silence was 285 to 292 ms, with 20 elections. The p99 was back under 20 ms in the fourth second after 19, 12 and 18 of the 20: **missed**. The second run had a slow spell of 35 s and shed 0.4%. In the other two every request was answered, and no fourth second passed 27 ms. Each victim restarts after 1 s, on the shared disk, and recovers in a median of 1.2 to 1.3 s. Memory reached 2.23 GB. No run without a fault had an election |
| A follower dead, slow or wiped, at 400,000/s | Dead: p99 12.4 ms. Slow: 15.9 ms. Wiped, at fa29036: **missed**, with 52, 103 and 128 ms over 20 s, in up to 2.13 GB. Most of it is the benchmark deleting the files on the shared disk: a build that renamed them instead had 21 to 22 ms. No elections |
| Twice the capacity, with retries (`overload@520`)§ | In three runs, 82, 77 and 74% of the requests were answered, in at most 1.97 GB, and purchases' p99 was 54, 53 and 53 ms. In turn with them, fa29036 answered 81, 75 and 78%, with 129, 158 and 99 ms. The p99 was under 20 ms from the second second after the end. In the worst run, the rush's seconds averaged 577,000 answers, which is more than 520,000 |
| `faults@100`§ | Every request answered, and a longest silence of 259 to 265 ms in three runs |
| A majority that needs two snapshots (`stranded@100`) | Every request answered, and a longest silence of 516 to 588 ms in three runs‡ |
| Five groups for 40 s (`groups5+duration_s=40@200`) | Every request answered in three runs, at a p50 of 17 to 21 ms. The p99s of 84, 66 and 64 ms are a **miss**: 25 replicas share the disk and fill the cores |
| 40 groups (`groups40@20`, at 67c37f1) | Met: every request answered, at a p50 of 87 ms and a p99 of 151 |
| A lone request under 1 ms (`lone@0.2`, at 35b8082) | **Missed**: p50s of 1.35, 1.37 and 1.41 ms, and p99s of 2.1 to 2.3. In a trace, about 0.7 ms went to the disk, where ext4 without a journal makes a sync three operations in a row. The floor's p50 was 0.82 on the quieter host |

![Twenty leader kills at 400,000 requests a second](one-machine-failover.svg)

**The gateway**, on 8 cores, answers 150,000 1 KB holds a second from wrk at a p99 of 17 to 24 ms.
[Timings](figures-of-0.2.0.md#timings) has those runs, 50 million keys, whole seat maps, and every operation's wait.
