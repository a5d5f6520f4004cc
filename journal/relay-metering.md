# Where thousands of clients wait

**The problem.** After [the grant](admission.md), three things were still wrong.

- With two followers at 20 Mbit/s, real failovers took up to 4.2 s with 16 clients and 7.9 s with 4,000. The release took 1.3 s. The simulator's scripts passed.
- Behind 40 Mbit/s links, a rush from 4,000 clients cut the answers to almost nothing.
- `faults.Clients.TwiceTheCapacityWithImpatientRetries` failed in 1 of 32 runs under ASan, with a silent second and nothing shed.

**How I saw it.** The scripts use 5 KB calls from at most 64 clients. With 1 KB calls and 4,000 clients the simulator failed too, and a count of the bytes into a slow follower, by kind of message, gave the causes.

| Into a link of 2.5 MB/s | MB/s | Cause | Now |
|---|---|---|---|
| Statuses | 1.5 | Each sync told every peer, also one whose door was shut | Such a peer gets four in each heartbeat |
| Entries | Up to 29 in bursts | The leader went back every 10 ms, on a path that took 200 to 500 | Once in a round trip |
| Bodies | 1.2 to 4.8 | Thin clients multicast below 16,000 sends a second, and forgot a shut door after 500 ms | Relays at any load. A grant lasts in proportion to the number of clients |

The first two alone took the simulated silence with 16 clients from 0.6-1.1 s to 0.3. The third alone made things worse: with every client on a relay, the rush behind slow links answered
0 to 500 a second and stayed down. A relay passed on all that it got, and clients that had waited long enough left it and sent the same requests to another.

## The choice

A window cannot act on a client that has one call open, and 4,000 of those are a second of a slow link. The *rest* after each answer was meant for that, but it acted a whole turn of all clients late.
So the relay now keeps to the sum of its clients' quotas, and holds the others' requests in memory. It hears the leader within milliseconds. This is the nearest that we have to HovercRaft's switch.

A client leaves a relay on evidence, never for a wait alone. That replaced its doubts, its back-off and four timers. The relay tells it how long answers take, since a client with five calls a second
needs seconds to forget a rush.

With that in place I switched the rest off, and no figure of the simulator moved, so it is gone. So are its stretch, the higher target for small bodies, and two of the window's four ways to grow.

| Tried | Result | Kept |
|---|---|---|
| Leaving the socket's queue out of the window, since a cut does not shorten it at once | 85,000 to 144,000 a second, against 190,000 to 272,000, on 12 busy cores | No |
| Relays warning each waiting client that the group sheds | The burst stalled the relay, and the first half second answered 7,400 of 12,000 in the simulator | No |
| A first probe four times sooner, to the same end | 7,000 of 12,000 | No |
| Three early repeats in hand at the start, not one | 10,500. At a rush's start all sends are late, so all are repeated | No |
| A lasting excuse whenever a peer is silent for 50 ms | One pause made refusals take 750 ms for 3 s | Only while it is silent, and only if the group had room before |
| Asking the leader first for a core that a client multicast, while relays are on | The first quarter second went from 7,900 to 10,000 | Yes |

## What the tenth check found

| Finding | Cause | Mended by | Answers a second: before, after |
|---|---|---|---|
| After a failover behind slow links, the group sold next to nothing for seconds | A hollow follower's snapshot keeps 80 ms of queue on its link, which held the window at its least | That queue does not count | 50 to 100; 350 to 1,000 |
| With 20 Mbit/s into all five, a rush from 4,000 clients collapsed | With every follower shut, clients sent straight to the leader, unmetered, and nothing was shed | The leader relays then, the group sheds, and a relay serves its newest body once the oldest is doomed | In the simulator 450 to 1,300; 1,400 to 1,700. **No gain on real processes** |
| The same | A relay behind a queue hears the leader too late to call the grant live. Its clients took it for cut off, left, and in the end multicast | Any word that names a leader counts, and in an overload no thin client multicasts | Under 100; 1,060 to 1,780 |

I also took out the rule that a shut door counts as a queue. `FullQueues…AfterALongPowerCut` then failed on 4 of 100 seeds, so it is back.
The simulator never showed the third row. Its links charge nothing for headers, but adding that did not show it either, and I do not know what else differs.

## Repeats

One send in a hundred is lost, so the p99 of thin clients is the time to notice that. With 2,000 clients at 200,000 a second on a quiet machine:

| A send is repeated after | Sent again | p99 in each second (ms) |
|---|---|---|
| The relay's mean wait, four deviations and 2 ms (kept) | 2% | 19 to 23 with 8 generator threads, 25 to 31 with 16 |
| Two deviations and 1 ms | 8 to 9% | 23 to 25, and 30 to 47 with 12. False alarms used up the repeats that real losses needed |

One free repeat a second took the p99 of 10,000 clients, in the second second after a rush, from 9-106 ms to 7-15.
At 200,000 a second each replica's own thread is busy 99% of the time. A third of that is `sendmmsg` and a tenth `recvmmsg`. So receiving on several threads, which I did not build, would free less than sending on them.

## The failed test

My first guess was that the window was cut for the disk's delay. It was, and a gap of an eighth of the commit time mended that. But then 6 of 20 runs shed nothing. The pool held 13 MB, three commits' worth,
and since waits are taken as bodies are ordered, the window kept growing. Entries grew until five of them spanned four segments of that test's 16 MiB log, at a sync each.
The window now stands while the leader is held back, and an entry takes at most 1/64 of the log. In 20 runs the longest silence was 404 to 599 ms, against 407 to 1,412 before, and each shed about 4,500. The test is unchanged.

## Figures

Real processes, with the plans and seeds of [the ninth check](independent-check-9.md), at a load average over 100: the failovers behind slow links took 0.33 to 1.76 s with 16 clients, and 0.90 to 1.49 s with 4,000.

The simulator's cost of 100 µs a datagram was also put into 14945a9, outside the repository. In `Rush`'s setting, that release answered these numbers in each half second, as rates:

| | Lull, 4,000 offered | Rush, 60,000 | Lull again |
|---|---|---|---|
| 14945a9 | 3,940, 3,948, 4,004 | 7,062, 4,700, 3,456 | About 4,000 for 2.5 s, then falling, and none from 5 s on |
| Now | All | 12,000, 15,000, 15,600 | All, from the second half second |

## Still open

- A rush that begins at six times what the links carry overflows them before any grant is heard. For about 1.2 s the group then answers a fifth of its capacity, and refusals take 2 s.
- A client whose send is lost just as a rush begins, with no repeat in hand, hears that the group sheds only when it probes. With 10,000 clients that takes 0.2 s. Each cure above cost more than it gave.
- One window for all starves a gateway among thousands of thin clients. A window in proportion to each client's own rate would mend that, but it would pass the relays' metering, and I had no time to test it.
