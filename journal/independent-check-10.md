# The tenth independent check

Done by a model that wrote none of the code. It covers the work since 2fb415b: metering relays, paced statuses, shedding and the balancer. The last commit that it ran is 0984a06.

**No answer was found wrong, lost or repeated, and no minority answered. On 0984a06, with 4,000 clients, these are still missed:**

- **Promise 4, behind slow links, narrowly.** One failover of seven left two gateways without an answer for 3.17 s.
- **Promise 7, with every link at 20 Mbit/s.** A rush cuts the answers to between a third and four fifths, and they stay low for 8 s after it. Two other overloads kept their rate, but a few calls failed later than the check allows.
- **A busy client among thousands of thin ones** loses most of its calls whenever the group has a queue (finding 7).

## What is promised, and how it was checked

| Promise | Check | Result |
|---|---|---|
| 1. An answer survives a minority's crash and a power cut of all | Real cuts of one group and of all, also with only three returning. Every order and payload is read back | Held |
| 2. Operations are linearizable, and no seat is sold twice | A replay by position through a model, and positions against real time | Held |
| 3. An ID takes effect once, a retry gets the original, and "not done" is true | Retries from other clients. Altered and contested keys. The replay leaves out what was called not done | Held |
| 4. A minority is silent | Writes, reads and old keys sent to it | Held |
| 4. Answers resume in 3 s | The longest gap between answers about an event pinned to each group | Held, but for [slow links](#the-edges-of-promise-4) |
| 5. No stall of 2 s from an earlier term | The replicas' own counter | Held: at most 0.61 s |
| 6. A bad disk does not vote | The only reachable witness of a sale returns with an empty, old or damaged disk | Held |
| 7. Overload costs only the excess, and ends with the load | [Steps past the capacity](#overload) | **Missed** at 20 Mbit/s |
| A move keeps seats, holds, orders, keys and the feed. Positions and time never run backwards | Events move throughout, and the whole feed is compared with the model's | Held |

## Method

`tessera bench` gave the load, from 4,000 library clients or through a gateway, and checked its own answers. Beside it ran two recorders, each with a checker that shares no code with the product:
the ninth check's, through two gateways, and a new one with 500 library clients. The checkers caught doctored records in each run that they passed. On 0984a06 the new recorder still had the client code of 58af5d9.

The limits were fixed first: 3 s and 2 s, and in an overload a mean of 80% of the best earlier step, with nothing shed from 2 s after it. After a cut of a majority, silence counts from the processes' start.
Runs on one machine shared its 32 cores, at a load average of 10 to 80. Separate machines were ten replicas and five client machines, of 4 cores each.
With 4,000 clients the generator often lagged, so the benchmark calls those runs void as measurements of waits.

## Mixed faults

Kills, pauses, wiped disks and cuts. On one machine also partitions, lone witnesses, and relays cut off from clients or from the leader.

| Commit | Seed | Conditions | Benchmark's answers | Recorders' operations | Faults | Longest silence, s |
|---|---|---|---|---|---|---|
| 1f6222e | 9302 | One machine, a gateway's load | 142,142 | 72,844 | 17 | 0.72 |
| 1f6222e | 10102 | One machine | 1,177,716 | 194,849 | 26 | 1.14 |
| 1c26260 | 10107 | The same, with an MTU of 1,500, 5% loss in bursts, and dying clients | 690,505 | 135,699 | 17 | 0.98 |
| 0bf3e2e | 10201 | Separate machines, real power cuts | 3,011,526 | 163,974 | 6 | 1.92 |
| 0bf3e2e | 10205 | Separate machines | 4,781,400 | 162,940 | 12 | 1.47 |
| 0984a06 | 10301 | Separate machines, real power cuts | 4,117,091 | 165,334 | 6 | 2.04 |
| 0984a06 | 10303 | Separate machines | 3,447,272 | 120,604 | 8 | 1.64 |

The real cuts struck a leader that also lost its disk, a whole group four times, and both groups, each with moves under way. They keep direct writes, so in some the replicas also held unsynced writes in the process.
Seed 9302 shed 2% of its calls in the ninth check, and none now.

## The edges of promise 4

For links, two followers fall to 20 Mbit/s, and up to 4 s later the leader and another die. The cap is lifted after 7 s.

| Edge | Clients | Commit, seed | Each failover's silence at the gateways, s | Thin clients' longest |
|---|---|---|---|---|
| Links | 16 | 1f6222e, 9117 | 0.79 to 1.99, in six | |
| | | 0984a06, 9117 | 0.96 to 1.57, in seven | 1.88 |
| Links | 4,000 | 1f6222e, 9115 | **3.62**, 1.65, 1.09, **7.10, 7.31**, 2.13, **3.91** | 2.63 |
| | | 58af5d9, 9115 | 2.83, **4.75, 3.86, 3.51, 3.89**, 2.15, **3.04** | 1.64 |
| | | 0984a06, 9115 | 1.59, 2.57, 2.65, 2.37, **3.17**, 2.53, 2.03 | 2.58 |
| Links, separate machines | 4,000 | 0bf3e2e, 10204 | **4.06**, 2.81, **4.44, 4.71** | 1.63 |
| Paths of 240 ms | 4,000 | 1f6222e, 10103 | 0.95 to 2.60, in four | 1.78 |
| The same, separate machines | 4,000 | 0bf3e2e, 10202 | 2.53, 2.54, **3.38** | 2.01 |
| | | 0984a06, 10302 | 1.53 to 2.10, in five | 1.86 |
| Syncs of 300 ms | 4,000 | 1f6222e, 9116 | **5.45**, then 1.18 to 2.38 in seven | 2.38 |

- A traced repeat of 9115 on 1f6222e missed too. A leader was in place within 0.7 s, but each client could then have only one call under way, which took up to 3 s.
- On long paths the benchmark's own gateway was silent for 5.0 s on 0bf3e2e, and for 3.4 s on 0984a06, there as the paths lengthened. Four kills were skipped because a replica was still fetching a snapshot.
- With slow syncs, the first kill came before the recorder's probes had begun; other calls show 2.13 s. The last four kills came after the benchmark's load had ended.
- In seed 9117 on 1f6222e the new recorder ended early by a bug of its own, so only the other two records count.
- In seed 10101 the check's own delay line probably could not carry three groups' datagrams. Nothing was answered after 10 s, and the run shows nothing.

## Overload

Rates are thousands of answers a second for one group, from 4,000 clients.

| Limit | Commit, seed | Before it | Past it: mean, worst second | Verdict |
|---|---|---|---|---|
| 200 Mbit/s | 1f6222e, 9112 | 15 | 30, 25 | Passed |
| 40 Mbit/s | 1f6222e, 9109 | 3 | 4.9, 3.8 | Passed |
| The same, with 700 clients | 1c26260, 10105 | 2.9 | 5.2, 4.7 | Passed |
| The same, and the leader dies; a follower does | 1c26260, 10104; 10109 | 3; 3 | 4.6, 2.6; 4.5, 4.1 | Passed |
| 20 Mbit/s | 1c26260 and 58af5d9, 10108 | 1.2 | 0.3, 0 | **Collapsed**, once with 9.6 s of silence |
| The same, and a follower dies | 1c26260, 10106 | 1.0 | 0.2, 0.02 | **Collapsed** |
| | 0984a06, 10106 | 1.3 | 0.7, 0.14 | **Missed**, and back only 8 s after it |
| Processors, separate machines | 0bf3e2e, 10203 | 98 | 162, 152 | Passed |
| | 0984a06, 10304 | 123 | 177, 154 | The rate holds. **94 calls failed** 2 to 6 s after it |
| 40 Mbit/s, separate machines | 0984a06, 10305 | 3 | 3.8, 2.1 | The rate holds. **One call failed** 3 s after it |

## Findings

| | Finding | On 0984a06 |
|---|---|---|
| 1 | Behind slow links, gateways wait over 3 s after a failover | Much better, with one miss in seven |
| 2 | With 4,000 clients, a stall of 3 s or more sheds up to half of the calls that waited | Open |
| 3 | After a failover behind slow links, 16 clients got only 60 to 80 answers a second | Mostly 440 to 900 now |
| 4 | With slow syncs and 4,000 clients, a call made just after a kill is answered up to 3.4 s after it. Creating an event in a named group was refused for up to 50 s | Not run again |
| 5 | On long paths and with slow syncs, thin clients send one to seven probes for each request | Open |
| 6 | At 20 Mbit/s a rush collapses the group | Better, but open |
| 7 | One window for all cuts a gateway to one call at a time when a queue shows. With no fault (1f6222e, seed 10110), one lost up to 95% in a rush that cost thin clients 2%. On long paths it gets under a tenth for 5 to 15 s after each failover | Open |
| 8 | On long paths, a replica that was down for 10 s was not ready 40 to 55 s later | 9 to 22 s, where it was read |

Three moves were undone for clocks too far apart, on one machine with one clock, behind slow links or long paths.

## Changed tests

Those changed up to 0984a06 are as strict as before or went with their mechanism, with two exceptions. The test of stalled handshakes has a tighter bound on memory, but no longer makes a sale meanwhile.
`MovingDemand` first asked for an even load at twice the capacity, failed, and now only bounds the moves there. That is a weaker test, and docs/moves.md states the miss. The last two fixes to relays came with no test.

## Not checked

Logs were not read to count copies. Lone witnesses, partitions and slow syncs were not run on 0984a06, and partitions not on separate machines. Nothing aimed a cut at the moment that an event is frozen.
Also left out: archiving, restores, rolled-back machines and late votes, the balancer's evenness, wrong clocks, full disks, upgrades and the replier's 250 ms.
