# The seventh independent check, on separate machines

Done by a model that wrote none of the code, with the recorder and checker of [the last such run](independent-check-6-machines.md).
It is one run, seed 801, on commit 35b8082, and it was not repeated. [The seventh check](independent-check-7.md) has the runs on one machine.

**It passed. No answer was wrong, lost or repeated, and no minority answered. The longest silence with a majority was 1.17 s, and the
longest transfer stall 0.40 s.** The limits, 3 s and 2 s, were fixed beforehand.

**Two later commits were not run here:** 5b29c4a changes when a candidate gives way, and b993ca0 when a payload counts as a copy.

## Method

Eight virtual machines with an MTU of 60,000: five replicas of 4 cores with default settings, the recorder, a gateway and the benchmark.
The benchmark offered 60,000 requests/s (about 480 Mbit/s) for 620 s, with 1% loss, which covered every fault. These machines' speeds vary between
runs, and their traffic goes through tunnels on their own cores, so the rates below are rough.

Power cuts were real, and those of all five came within 0.1 s. They keep direct writes, which the log uses, so before the last two the replicas
also held unsynced writes in the process. Neither shows that a physical disk honours a sync.

## Faults

They ran in this order. Silence is the longest gap between the recorder's answers. The three with a cap of 40 Mbit/s, a twelfth of the load, are new.

| Fault | Silence, s | Notes |
|---|---|---|
| The leader's machine is destroyed and replaced | 0.27 | The fresh one was ready 7.4 s after its start |
| The leader and a follower pause for 6 s | 0.18 | The majority needs the fresh machine |
| The leader loses power | 0.25 | |
| The leader and a follower lose power | 0.25 | |
| No peer hears the leader | 0.28 | |
| The leader hears no peer | 0.69 | |
| The leader, a follower and a gateway are cut off | 0.29 | That gateway got no answer |
| All clients are cut off with the leader and a follower | 0.03, once healed | No answer meanwhile |
| Two followers are capped at 100 Mbit/s, and 5 s later the leader loses power | 0.26 | About 17,000 answers/s until the cap was lifted |
| Two are capped at 55 Mbit/s just as the leader loses power | 0.42 | 3,600 to 9,400 answers/s |
| All five send 150 ms late, and the leader loses power | 1.03 | 6,000 to 24,000 answers/s before the cut, and 400 to 1,800 after |
| Two followers send 100 to 200 ms late, and the leader loses power | 0.86 | Up to 57,000 answers/s after the cut, then about 3,000 |
| Two are capped at 40 Mbit/s just as the leader and a follower lose power | 0.75 | 600 to 1,600 answers/s for 5 s, then about 4,000 |
| Two are capped at 40 Mbit/s, and 5 s later the leader and a follower lose power | 1.17 | About 4,000 answers/s |
| All five lose power | 0.16 from disks read | 4.88 s from the start |
| All five lose power, and three return for 30 s | 0.03 from disks read | 3.90 s from the start. The fresh machine is one of the three |
| Two are capped at 40 Mbit/s, 5 s later all five lose power, and those two and one other return | 0.81 from disks read | 5.45 s from the start. About 3,000 answers/s |

The full rate was back within about a second of the end of each cap or delay.

## Checks

| Check | Result |
|---|---|
| Porcupine, and the replay by position | 4,683 histories, all linearizable; 482,412 operations; 26,267 orders |
| Retries | 133,460 equal to the first answer, and 25,844 `id_reused` |
| Untrimmed writes whole in 3, 4 and 5 logs after the three cuts of all, and in fewer | 1,422, 48, 350, none |
| Tries with no majority | 168, none answered |
| Longest wait until a call made at a given moment, or later, was answered (no limit) | 1.69 s |
| Longest transfer stall, by the replicas' own counter | 0.40 s |
| Intact disks that rejoined | None |
| State digests at one index | The same on all five |
| The benchmark's own check | Passed: 30,246,573 answers, 1,028,368 orders read back, five replicas compared |
| Doctored records caught | 9 of 9 |

## Against the release

The release, fa29036, against 35b8082, clients and replicas alike. One group on the same five machines, and ten clients of 2 cores, with
`onsale.toml --set inventory.events=80 --set users=8000000 --set clients=10`. Each fresh group warmed its memory, then took two runs of 12 s.
Groups 1 to 3 were planned, the release first. Groups 4 and 5 were added because of the gap at 400,000/s, with 35b8082 first and that rate twice.
Every run passed the check, and none had an unanswered request or an election. Each cell has the release, then 35b8082.

| Offered | Group, run | Answered, thousands/s | Shed, % | p50, ms | p99, ms | Purchases' p99, ms |
|---|---|---|---|---|---|---|
| 400,000 | 1, first | 400, 400 | 0, 0 | 20, 27 | 78, 122 | 51, 81 |
| | 2, first | 400, 400 | 0, 0 | 19, 23 | 43, 194 | 43, 134 |
| | 3, first | 400, 396 | 0, 0.96 | 21, 22 | 48, 324 | 48, 104 |
| | 4, first | 399, 400 | 0.23, 0 | 24, 22 | 115, 60 | 64, 56 |
| | 4, second | 398, 400 | 0.57, 0 | 27, 20 | 241, 61 | 84, 52 |
| | 5, first (void for 35b8082) | 397, 396 | 0.82, 0.89 | 21, 23 | 287, 450 | 90, 94 |
| | 5, second (void for the release) | 397, 399 | 0.71, 0.25 | 25, 22 | 274, 159 | 93, 72 |
| 600,000 | 1, second | 482, 469 | 19.6, 21.8 | 89, 91 | Infinite | 101, 120 |
| | 2, second | 509, 524 | 15.1, 12.7 | 74, 76 | Infinite | 107, 106 |
| | 3, second | 500, 508 | 16.7, 15.3 | 100, 77 | Infinite | 116, 113 |

- **Past capacity no difference shows.** The means are 497,000 and 500,000 answers/s, 17.1% and 16.6% shed, and 108 and 113 ms for purchases.
- **At 400,000/s a loss in the tail is neither shown nor excluded.** 35b8082 was worse in all three planned pairs, and better in three of the four added ones.
  The machines grew noisier: the generator's p99 lag rose from under 2 ms to 15 ms, which voided two runs. Over all seven, the median p99 is 115 against 159 ms.
- In the planned pairs, the worst second of 35b8082 was always the second or third of a fresh group: a p99 of 164 ms, 229 ms, and over 1% shed. The release had at most 90 ms
  in those seconds. Group 4 had no such spike. The cause was not examined; the way that memory is warmed is among the changes.
- A replica's peak memory was 1,820 to 2,012 MiB in the release, and 1,574 to 1,611 MiB in 35b8082.
- Neither build came near a p99 of 20 ms at 400,000/s on these machines.

## What a pass does not mean

- **As a measurement of waits, the fault run's benchmark is void.** Its generator lagged by 140 ms at the p99 and 768 ms at most, against a p99 of 7 ms in the last check.
  The cause was not examined. It still offered every request, and the silences are the recorder's.
- **Slow links and long paths cost most of the rate.** A majority that needs links of a twelfth of the load answered 1% to 7% of it. With 150 ms on every replica's packets and
  the leader gone it was about 2%, as before.
- **Reading the disks took up to 8.5 s** after a cut of all five. The 3 s exclude that time.
- Over the whole run, outages included, 17% of the benchmark's requests were shed and 2% timed out.

The schedule ran 39 s late after the replacement, with its gaps kept. The destroyed machine's log and stall counter, for its first seconds of load, went with it.

Not checked here: an MTU of 1,500, hollow replicas (none arose), a lone witness, slow or damaged disks, slow links together with delay, and a group of mixed releases.
