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
