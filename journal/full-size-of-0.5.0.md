# Five groups on twenty-five machines

**The questions,** which one machine cannot answer, since it holds five groups only at a low rate:

1. What do five groups on machines of their own answer of 2,000,000 a second for ten minutes, and at which rate do they shed nothing? How does that stand to the probe, and to 0.4.0?
2. What do buyers see when a zone loses power and returns?
3. Do twenty groups answer 3.8 times what five do?

Every run was `onsale.toml` with 50 shares and datagrams of up to 59,972 bytes, and passed its check. Waits are in ms. The machines were virtual, and shared their hosts with strangers.
The probe is one round trip and one sync, at 20,000 a second for each group. A run is void if its generator fell behind, which happened whenever hosts withheld the clients' processors.

## The first sets, with 66795804

| Set | The probe's p50 and p99 | Cores withheld from a replica: median, 90% | Of 1,000,000 | Of 2,000,000 |
|---|---|---|---|---|
| A: 8 cores | 10, 44 | 2.6, 4.4 | 841,000 and 838,000 (void). 0.4.0: 855,000 | 1,312,000 (void) |
| B: 5 cores | 6 to 9, 37 to 53 | 0.2 to 0.7, 0.8 to 2.4 | 99.99% at 16 and 84, and all at 15 and 104. 0.4.0: 99.99% at 16 and 108 (void) | 1,610,000, 1,592,000 and 1,831,000. 0.4.0: 1,968,000, 1,684,000 and 1,726,000. All were void |
| E: the 25 least disturbed of 75 such | 6, 52 | 0.2 to 0.9, 1.2 to 2.3 | | Below |

Choosing machines did not help, because the disturbance moves from host to host within a minute. On set B the limit's best design for such machines lost 0.6% of 1,000,000 at a p99 of 400, and half of 2,000,000.
Two runs on 50 further machines are left out, since by mistake they ran at once. Each machine was then a replica of one and a client of the other, and the two answered 2,710,000 together.

## A regression, and its cause

In turn on set E, 2,000,000 a second were offered for 8 or 10 s. Thousands answered a second:

| | Runs | Mean | Moves in a run |
|---|---|---|---|
| 0.4.0 | 1,818, 1,897, 1,808, 1,826, 1,915, 1,806 | 1,845 | 3 to 12 |
| 66795804 | 1,591, 1,600, 1,578, 1,753, 1,466, 1,638 | 1,604 | 9 to 55 |

**The wrong guess was the new pace,** since the leader kept most payloads, and replicas asked for three times as many repairs.
A scratch build changed one rule at a time by the wall clock, in shuffled slots of 3 s over 192 s. The balancer was off, to take noise away.

| Rule | As built | The leader keeps less | No nudges | No spending of room | Those three, and 0.4.0's timeout for repairs | The same, and a queue of 20 ms | Weights by the wait, not its square |
|---|---|---|---|---|---|---|---|
| Calls shed (%), each within 2 or 3 | 6.2 | 7.6 | 9.0 | 8.1 | 6.2 | 14.1 | 8.5 |

Nothing was better than the rules as built, and a longer queue was worse. In an earlier such run a queue of 42 ms left two followers of one group so far behind that both needed snapshots.
But this run answered 1,828,000, as much as 0.4.0. So the balancer was next:

| | Runs of 8 s | Mean | Runs of 30 s | Mean | Moves in 30 s |
|---|---|---|---|---|---|
| 0.4.0 | 1,998, 1,912, 1,814, 1,835 | 1,890 | | | |
| 66795804, balancer off | 1,875, 1,899, 1,847, 1,939 | 1,890 | 1,860, 1,881, 1,773 | 1,838 | 0 |
| Balancer on | 1,548, 1,777, 1,856, 1,724 | 1,726 | 1,485, 1,848, 1,863 | 1,732 | 41 to 82 |
| On, with a gauge that waits 4 s instead of 1.5 | | | 1,803, 1,658, 1,787 | 1,750 | 15 to 36 |

A move itself costs little: a group with room lost 13,000 answers in a second with one, and 9,000 in a second without. The harm was in where the load went.
A host slows a group for 1 to 15 s. [The gauge](balancing-by-capacity.md) measures a limit only while the group sheds, which here means only in those spells. So the balancer took up to half of that group's load, and kept it away after the spell.
The others were then offered 450,000 to 570,000, of which they answered about 350,000, though they answered 417,000 when offered that much.

**The mend** is that a limit's doubt reaches up to the best 2 s that the group served in the 10 s before. A group that was weak from the start has no such record, so it is still spared at once. One whose capacity falls is spared after 10 s.
The model got spells of 0.45 to 0.85 of the capacity, and the fall in an overload that was seen. It gives the points of answers gained over no balancer, and the moves in 300 s, at 0.92 of the capacity:

| Good and bad spells last | 4 and 2 s | 8 and 5 s | 20 and 15 s | 100 and 60 s |
|---|---|---|---|---|
| Before | -2.2, 507 | -1.8, 518 | +1.0, 384 | +3.0, 148 |
| As kept | -0.3, 57 | -0.4, 185 | +1.0, 234 | +2.7, 113 |
| With a quarter more than the record, as a group with room gets | -0.3, 128 | -0.2, 150 | +1.0, 167 | +2.6, 120 |

The last failed the test of capacities that swing by a fifth. The model shows only a third of the real loss, so it lacks something.

## The last set, with 25f2cc7c

That build has the mend. The replicas had 5 cores and the clients 3, and nobody chose them. The probe had a p50 of 4.7 and a p99 of 22 before the runs, and 4.4 and 13 after the long one. So the set was too poor for the goal of 20 ms, which asks for 7.

| Offered | Thousands answered, in runs of 10 to 15 s | p50 | p99 |
|---|---|---|---|
| 1,000,000 | All; all; 999.0 | 12 | 36; 29; 214 |
| The same with five copies | 999.6 | 14 | 40 |
| The same with `spread = "leader"` | 811 | 431 | Shed |
| 1,400,000 | All; 1,388; all | 14 to 15 | 132; 360; 35 |
| 2,000,000 | 1,862; 1,770; 1,794 (void) | 37 to 75 | Shed |
| 0.4.0, in turn with those | 1,969; 1,970; 1,990 (void) | 22 to 27 | Shed, or 335 |
| 2,000,000 with the balancer off | 1,885; 1,939 | 17 to 19 | Shed |
| The same with gaps twice as long | 1,915; 1,931 | | Shed |
| 0.4.0, in turn with those | 1,985; 1,979 | | |

**So the mend did not end the regression.** This release answers 8% less than 0.4.0 here, and 3% less with the balancer off. Groups were still offered from 266,000 to 539,000 in one run.
A guess is that each run begins after a lull, so that no group has a record yet, and that groups which have never shed are still trusted with a quarter more than they carry.
The other 3% are in one weak group, where replicas ask for about three times the repairs that 0.4.0's do. That is untraced, and no rule of the first table explained it.

### Ten minutes at 2,000,000

With `replace_at_sold = 0.5`, **1,885,000 a second were answered, and 5.7% were shed.** The run was valid, and its check took 25 s for 1,132 million answers and 46 million orders.
Each minute had 1,813,000 to 1,938,000, and the groups 348,000 to 401,000. Only 12 seconds shed nothing. There were 268 moves and 142 changes of leader, with no fault. The longest silence was 203 ms, and no replica took over 3.7 GiB.

| Where a call waits | Generator | Body | Trips | Entry | Append | Log | Mark | Commit | Apply | Keeper | Resend |
|---|---|---|---|---|---|---|---|---|---|---|---|
| The typical one: 23 | 0.4 | 4.0 | 5.0 | 4.0 | 0.5 | 1.5 | 0.4 | 2.3 | 2.6 | 1.9 | 0.5 |
| The slowest 1% of those answered: 385 | 2 | 67 | 36 | **107** | 28 | 3 | 0 | 17 | 8 | **115** | 2 |

| A replica's machine, of 5 cores | Median | 90% | Worst |
|---|---|---|---|
| The replica | 1.27 | 1.40 | 1.43 |
| All that ran, with the network's tunnel | 2.88 | 3.14 | 3.16 |
| Waiting for the host | 0.16 | 0.74 | 1.76 |
| Share of the time that its disk was busy | 48% | 55% | 58% |

The least possible wait is the probe's 4.5 ms and one more round trip of 2. The replica is not what fills a machine: the tunnel takes more, and no machine took in over 380 MB/s for long. The last are last because their hosts hold them up.

### A zone loses power

Each group had two, two and one replicas in three zones, and 1,000,000 a second were offered. The disks that can lose power are slower than the others, so a few calls were shed even before the fault.
The first zone was cut off and lost its power in second 13, with four of the five leaders. Its replicas started again in second 34, and were ready 4 to 17 s later. The longest silence was 289 ms.
**No answer was wrong, but 14% of the run's calls were shed, and 50,000 timed out.** Each cell has the thousands answered in a second, and the p99 of those that were answered.

| From second | | | | | | | | | | |
|---|---|---|---|---|---|---|---|---|---|---|
| 0 | 942, 328 | 1016, 111 | 950, 311 | 1052, 172 | 992, 127 | 956, 410 | 1016, 98 | 999, 74 | 982, 127 | 997, 147 |
| 10 | 1002, 74 | 1003, 53 | 998, 59 | 639, 2228 | 476, 3932 | 530, 721 | 732, 279 | 833, 1311 | 854, 1016 | 885, 1180 |
| 20 | 800, 623 | 877, 557 | 782, 557 | 806, 885 | 779, 754 | 512, 918 | 813, 655 | 732, 492 | 623, 786 | 660, 590 |
| 30 | 717, 311 | 573, 721 | 592, 754 | 559, 279 | 607, 508 | 434, 754 | 582, 950 | 606, 688 | 790, 442 | 797, 721 |
| 40 | 875, 360 | 840, 983 | 876, 2490 | 861, 4719 | 960, 4719 | 883, 4063 | 857, 3801 | 925, 3146 | 914, 2097 | 1088, 1376 |
| 50 | 1212, 623 | 999, 262 | 1009, 188 | 954, 139 | 1003, 70 | 999, 74 | 992, 106 | 999, 53 | 1003, 74 | 1001, 70 |
| 60 | 997, 102 | 1000, 59 | 1004, 90 | 1002, 61 | 993, 61 |  |  |  |  |  |

An earlier run, with 66795804 on set E, answered 777,000 and was void. One group was silent for 4 s, because one of its three survivors was already catching up on a starved host, and needed a snapshot.

### Twenty groups

75 more replicas and 50 more clients joined, with four copies of the shows. Each run lasted 12 s, and they ran in this order on one cluster.

| Offered | Answered | p50 | p99 | Moves |
|---|---|---|---|---|
| 4,000,000. Void, since one client's machine fell 4 s behind | 3,967,000 | 18 | 3,711. Of purchases, 79 | 5 |
| 5,600,000. Void | 4,561,000 | 99 | Shed | 77 |
| 4,000,000 | 3,827,000 | 23 | Shed | 234 |

**The target of 3.8 times five groups' rate, with nothing shed, is missed.** No run shed nothing, and the most answered is 2.4 times what five answered.
Each client's load is spread over four times as many groups, so a replica got 17,000 datagrams a second for 200,000 requests, where five groups' got 15,000 for 380,000. The last run also began with the capacities that the overload had left.
The probe got no answer at this size. That was not traced, so there is no figure for it.
