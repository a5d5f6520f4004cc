# The ninth independent check

Done by a model that wrote none of the code. It covers the work since the release at 14945a9: moves, the group's grant, relays and the gateway.
The last commit that it ran is eb0b1b5. Separate machines ran fecaa45, and were not used again after the fixes that followed it.

**No answer was found wrong, lost or repeated, and no minority answered. Promises 4 and 7 are still missed:**

- **Promise 4, behind slow links.** On eb0b1b5, 9 of 13 failovers took over 3 s, and up to 7.9 s. The release took at most 1.32 s, with 16 clients and no moves.
- **Promise 4, on long paths.** On fecaa45, two failovers took 3.07 and 4.40 s.
- **Promise 7, with thousands of clients and full links.** At 40 Mbit/s, eb0b1b5 answers under a third of what it did before the overload.

## What is promised, and how it was checked

| Promise | Check | Result |
|---|---|---|
| 1. An answer survives a minority's crash and a power cut of all | Cuts of one group and of all, also with only three returning. Every order and payload is read back | Held |
| 2. Operations are linearizable, and no seat is sold twice | A replay by position through a model, and positions against real time | Held |
| 3. An ID takes effect once, and a retry gets the original | Retries through another gateway, byte for byte. Altered and contested keys | Held |
| 4. A minority is silent | Writes, reads and old keys sent to it | Held |
| 4. Answers resume in 3 s | The longest gap between answers from each group | Held on ordinary networks, unless starved |
| 4. Also with syncs of 300 ms, paths of 250 ms, or links of a twelfth of the load | [The edges](#the-edges-of-promise-4) | **Missed** for links and paths |
| 5. No stall of 2 s from an earlier term | The replicas' own counter | Held: at most 1.82 s |
| 6. A bad disk does not vote | The only reachable witness of a sale returns with an empty, old or damaged disk | Held |
| 7. Overload costs only the excess, and ends with the load | [Steps past the capacity](#overload) | **Missed** when links are the limit |
| A move keeps seats, holds, orders, keys and the feed. Positions and time never run backwards | Events move throughout, and the whole feed is compared with the model's | Held |

## Method

`tessera bench` gave the load, through the library or a gateway, and checked its own answers. Beside it, a recorder in Python used two gateways and
kept three moves going. It and its checker share no code with the product, and are kept outside the repository. The checker caught five doctored records in each run that it passed.
The limits were fixed first: 3 s, 2 s, and in an overload 80% of the best earlier step, with no shedding 2 s after it. A failed plan was repeated with its seed after fixes.

On one machine, three groups ran in a network namespace, and kills dropped unsynced writes. Other work shared its 32 cores, at a load average of 10 to 250.
With 4,000 clients the generator mostly lagged, so the benchmark calls those runs void as measurements of waits. The silences below are the recorder's.

## Mixed faults

Kills, pauses, one-way and two-sided partitions, wiped disks, lone witnesses, cuts of one group or all, and gateway kills. After a cut, silence counts from the processes' start.

| Commit | Seed | Load | Benchmark's answers | Recorder's operations | Faults | Longest silence, s |
|---|---|---|---|---|---|---|
| 98a4c2c | 9103 | 4,000 clients | 1,058,582 | 58,966 | 16 | 1.93 |
| 98a4c2c | 9104 | A gateway | 142,342 | 61,116 | 16 | 0.69 |
| d465a47 | 9105 | 4,000 clients | 1,101,876 | 52,668 | 19 | 1.61 |
| fecaa45 | 9201 | Both, on separate machines | 5,688,906 | 103,198 | 9 | 1.48 |
| eb0b1b5 | 9301 | 4,000 clients | 1,046,436 | 41,080 | 11 | **18.4**, starved |
| eb0b1b5 | 9302 | A gateway | 142,117 | 42,399 | 14 | **15.7**, starved |
| eb0b1b5 | 9304 | 4,000 clients | 725,217 | 56,043 | 13 | 0.78 |

Seeds 9301 and 9302 failed the 3 s, each miss at a load average over 100. Groups with no fault stalled then too, and reading a disk took 13 s. So they say nothing of the limit, and seed 9304 was added once the machine was calmer.
`tessera chaos` passed its check on seeds 9101 (98a4c2c), 9106 to 9108 (d465a47) and 9303 (eb0b1b5). Seed 9303 answered only 37% of its load, with a silence of 5.8 s, at a load average over 90. That was not examined.
Seed 9102 was starved (finding 1), and was stopped before any fault.

**Seed 9201** had ten replicas and five client machines of 4 cores each, and 21,000 to 55,000 requests/s. Its power cuts were real. They keep direct writes, so in three of them the replicas also held unsynced writes in the process.

| Fault | Silence, s | Moves under way from it, and to it |
|---|---|---|
| A leader loses power; another also loses its disk | 0.29; 0.30 | 1, 2; 3, 0 |
| A whole group loses power, three times | 1.34, 1.26, 1.42 from the start | 2, 1; 3, 0; 2, 1 |
| Both groups do | 1.47 and 1.13 from the start | 2, 2 |
| A whole group does, and three return | 1.48 from the start | 3, 0 |
| Clients are cut off with a minority | 0.28, once healed | 0, 3 |
| The leader and a follower are cut off from their peers | 0.33 | 0, 3 |

None of 769 calls made without a majority was answered before it returned.

## The edges of promise 4

For links, two followers fall to 20 Mbit/s with a 3 s queue, and up to 4 s later the leader and another die. The cap is lifted after 7 s, which ends any longer silence.

| Edge | Clients | Commit, seed | Each failover's silence, s |
|---|---|---|---|
| Links, no moves | 16 | 14945a9, 9120 | 0.29, 0.37, 0.46, 0.35, 0.31, 0.58, 1.32 |
| | | f0065cf, 9119 | 1.80, 1.24, 2.33, 1.23, 2.01, 1.41 |
| | | 99455dc, 9121 | 1.66, **4.65**, 0.36, 2.19 |
| Links | 16 | f0065cf, 9117 | **3.05, 4.37**, 1.47, **3.04**, 1.17, 1.94, 1.21 |
| | | 99455dc, 9117 | **4.60**, 1.28, **4.39, 3.69, 3.52, 3.46** |
| | | eb0b1b5, 9117 | 2.22, 1.18, **3.66, 3.23**, 2.94, **3.09** |
| Links | 4,000 | f0065cf, 9115 | **3.20, 3.10, 7.66, 6.52, 4.22, 7.70**, 2.99 |
| | | ec4d0ca, 9115 | **5.66, 3.84, 6.23**, 2.20, **4.25, 3.68, 5.41** |
| | | eb0b1b5, 9115 | 2.59, **5.86, 5.21, 7.81, 7.86, 3.63, 4.27** |
| Syncs of 300 ms | 16 | f0065cf, 9118 | **4.63**, then 1.50 to 2.12 |
| | 4,000 | f0065cf, 9116 | **11.35, 4.79, 4.68**, then 1.83 to 2.61. 62% of calls timed out |
| | | 99455dc, 9116 | **4.01**, then 1.13 to 2.85. 99% were answered |
| Paths of 240 ms, separate machines | 4,000 | fecaa45, 9204 | **3.07, 4.40**. The library's clients saw 2.94 |

- The link misses are not starvation: in seed 9115, groups with no fault had gaps under 0.25 s. Seed 9117 on eb0b1b5 was partly starved, with such gaps of up to 1.5 s.
- On 99455dc, peers sent a capped follower 8,500 to 12,800 control datagrams a second after the kill, twice what its link carries. The queue grew past 2 s. Clients sent it only probes.
- In each run with slow syncs, the first kill came before the recorder's cold gateways were calling steadily, so the first figure includes their start.
- On long paths a leader was in place after 1.3 s. The gateway's benchmark got nothing in time for 38 s there, probably because its 9,000 connections cannot carry 10,000 requests/s at such waits.
- The checker objected to the release only where it gives an order for a refunded hold, which is now `order_refunded`. Seed 9122 only counted datagrams.

## Overload

Rates are thousands of answers a second for one group.

| Limit | Clients | Commit, seed | Before it | Past it: mean, worst second | Verdict |
|---|---|---|---|---|---|
| 40 Mbit/s | 16 | d465a47, 9110 | 3 | 4.1, 3.4 | Passed |
| | 500 | d465a47, 9111 | 3 | 2.4, 0.2 | Missed |
| | 4,000 | d465a47, 9109 | 3 | 0.7, 0 | Collapsed, and stayed so |
| | | ec4d0ca, 9109 | 3 | 0.7, 0 | Missed |
| | | 07bf891, 9109 | 3 | 1.7, 0.1 | Missed |
| | | eb0b1b5, 9109 | 3 | 0.7, 0 | Missed, on a starved machine |
| 200 Mbit/s | 4,000 | d465a47, 9112 | 15 | 4.5, 0.8 | Missed |
| | | ec4d0ca, 9112 | 15 | 23, 10.7 | The mean holds, but single seconds dip |
| | | eb0b1b5, 9112 | 15 | 23, 8.7 | The same |
| 200 Mbit/s, separate machines | 4,000 | fecaa45, 9203 | 15 | 13, 1.1 | Missed |
| Processors | 4,000 | d465a47, 9113 and 9114 | 50 | 18 and 35; 5.4 and 7.6 | Missed, on a busy machine |
| Processors, separate machines | 4,000 | fecaa45, 9205 | 131 | 144, 124 | Passed, and over at once |

Seed 9202 offered each group 120,000 on separate machines, and did not reach the capacity. The benchmark's check failed once, in the collapse on d465a47: writes stayed unanswered,
so its record was incomplete, and its model then disagreed with later holds. That run shows nothing about right answers.

## Findings

| | Finding | On eb0b1b5 |
|---|---|---|
| 1 | As root, the benchmark raises its threads above its local replicas, and can starve them | Not checked again |
| 2 | An operator's calls to move an event were shed, so a shedding group could not give events away | Fixed in 7633ec6. None was shed since |
| 3 | Calls that wait through a whole group's restart are shed when it returns, far below the capacity | Open: starved seed 9302 shed 2% of its calls |
| 4 | A move was undone as interrupted five times, 0.2 s after a paused former leader woke | Seen once |
| 5 | A benchmark of 90 s lost its gateways' metrics | Fixed in 9d8d43e |
| 6 | With thousands of clients, repeats and probes crowd out the work on full links | Better, but open |
| 7 | Failovers behind slow links, or with slow syncs, miss the 3 s | Open for links. Syncs were within it on 99455dc, but for the first kill |
| 8 | Failovers on long paths miss the 3 s | Not run again: this machine cannot delay packets |
| 9 | A move was undone for clocks too far apart, on a starved machine with one clock | Seen once |

## Not checked

Logs were not read to count copies, so "synced in a majority" rests on the cuts and the lone witnesses. The recorder used only gateways, so the library's answers rest on the product's own checker.
Nothing aimed a cut at the moment that an event is frozen. Also left out: an MTU of 1,500, wrong clocks, full disks, rolled-back machines, backups, drains, upgrades and the replier's 250 ms.
