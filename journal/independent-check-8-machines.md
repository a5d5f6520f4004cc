# The eighth independent check, on separate machines

Done by a model that wrote none of the code, with the recorder and checker of [the last such run](independent-check-7-machines.md).
It is one run, seed 901, on commit 9d9ad24, and it was not repeated. A short run, seed 902, adds the load that its first fault lacked.
[The eighth check](independent-check-8.md) has the runs on one machine.

**It passed. No answer was wrong, lost or repeated, and no minority answered. The longest silence with a majority was 2.52 s, and the
longest transfer stall 0.46 s.** The limits, 3 s and 2 s, were fixed beforehand. Against the release, no loss of rate or tail shows at 400,000/s.

**Two later commits were not run here:** 0d879a6 changes when members may change, and af0f946 has doors report their queue, which changes the clients.

## Method

Eight virtual machines with an MTU of 60,000: five replicas of 4 cores with default settings, the recorder, a gateway and the benchmark.
The benchmark offered 60,000 requests/s (about 480 Mbit/s) for 790 s, with 1% loss. These machines' speeds vary between
runs, and their traffic goes through tunnels on their own cores, so the rates below are rough.

Power cuts were real, and those of all five came within 0.1 s. They keep direct writes, which the log uses, so before the last three the replicas
also held unsynced writes in the process. Neither shows that a physical disk honours a sync.

**The harness destroyed the first leader 3 s before the benchmark's load began**, so only the recorder was calling. The load covered its replacement and every later fault.
Seed 902 ran the first two faults on a fresh group under the full load, with the same limits. It was started before seed 901's result was read.

## Faults

They ran in this order. Silence is the longest gap between the recorder's answers. The last two are new, and 40 Mbit/s is a twelfth of the load.

| Fault | Silence, s | Notes |
|---|---|---|
| The leader's machine is destroyed and replaced | 0.26, and 0.27 in 902 | The fresh one was ready 3.7 s after its start, and 5.6 s in 902 |
| The leader and a follower pause for 6 s | 0.31, and 0.28 in 902 | The majority needs the fresh machine |
| The leader loses power | 0.25 | |
| The leader and a follower lose power | 0.23 | |
| No peer hears the leader | 0.27 | |
| The leader hears no peer | 0.67 | |
| The leader, a follower and a gateway are cut off | 0.28 | That gateway got no answer |
| All clients are cut off with the leader and a follower | 0.03, once healed | No answer meanwhile |
| Two followers are capped at 100 Mbit/s, and 5 s later the leader loses power | 0.25 | About 17,000 answers/s until the cap was lifted |
| Two are capped at 55 Mbit/s just as the leader loses power | 0.43 | 5,100 to 9,900 answers/s |
| All five send 150 ms late, and the leader loses power | 0.64 | 10,000 to 25,000 answers/s before the cut. After it 400, rising to 25,000 or more in 5 s |
| Two followers send 100 to 200 ms late, and the leader loses power | 1.70 | Both became hollow. Up to 35,000 answers/s after the cut, then about 3,000 |
| Two are capped at 40 Mbit/s just as the leader and a follower lose power | 1.14 | One was still hollow. 1,000 to 3,900 answers/s |
| Two are capped at 40 Mbit/s, and 5 s later the leader and a follower lose power | 1.20 | One became hollow. About 3,800 answers/s |
| All five lose power | 0.13 from disks read | 4.05 s from the start. One was still hollow |
| All five lose power, and three return for 30 s | 0.34 from disks read | 3.56 s from the start. The three include the fresh machine and the hollow replica |
| Two are capped at 40 Mbit/s, 5 s later all five lose power, and those two and one other return | 0.58 from disks read | 4.54 s from the start. About 4,000 answers/s |
| The same, but the power stays off for 7 s | 0.46 from disks read | 8.67 s from the start, and 15.7 s from the cut. One became hollow. About 2,700 answers/s |
| Two followers are 200 ms away each way from everyone, and 7 s later the leader and the follower beside it lose power | 2.52 | Both were about 10,000 entries behind, and became hollow. 0 to 10,000 answers/s for 20 s |

The full rate, or nearly, was back within about 3 s of the end of each cap or delay.

## Checks

| Check | Seed 901 | Seed 902 |
|---|---|---|
| Porcupine, and the replay by position | 3,914 histories, all linearizable; 402,893 operations; 21,966 orders | 687, all linearizable; 70,394; 3,840 |
| Retries | 113,457 equal to the first answer, and 21,694 `id_reused` | 19,168 and 3,740 |
| Untrimmed writes whole in 3, 4 and 5 logs after the four cuts of all, and in fewer | 1,487, 117, 260, none | |
| Tries with no majority | 171, none answered | |
| Longest wait until a call made at a given moment, or later, was answered (no limit) | 3.31 s | 0.33 s |
| Longest transfer stall, by the replicas' own counter | 0.46 s | 0.11 s |
| Intact disks that rejoined | None | None |
| State digests at one index | The same on all five | The same |
| The benchmark's own check | Passed: 36,900,722 answers, 1,170,891 orders read back, five replicas compared | Passed: 5,402,226 and 250,198 |
| Doctored records caught | 9 of 9 | 7 of 7 |

## Against the release

The release, 2214a8f, against 9d9ad24, clients and replicas alike. The question was whether skipping a follower that its peers have not heard for 50 ms costs anything on noisy machines.
One group on the five machines that ended seed 902, and ten clients of 2 cores, at 400,000/s with
`onsale.toml --set inventory.events=80 --set users=8000000 --set clients=10`. Each fresh group warmed its memory, then took two runs of 12 s.
The release went first in odd pairs, and second in even ones. Pairs 1 to 4 were planned. Pairs 5 and 6 were added because 9d9ad24 had the higher p99.9 in five of their eight runs.
Every run was valid and passed the check, and none had a timeout or an election. Each cell has the release, then 9d9ad24.

| Pair, run | Answered, thousands/s | Shed, % | p50, ms | p99, ms | p99.9, ms | Purchases' p99, ms |
|---|---|---|---|---|---|---|
| 1, first | 400, 400 | 0, 0 | 16, 18 | 40, 67 | 50, 115 | 40, 49 |
| 1, second | 400, 400 | 0, 0 | 14, 16 | 47, 69 | 63, 127 | 47, 46 |
| 2, first | 400, 400 | 0, 0 | 24, 17 | 57, 41 | 70, 55 | 56, 41 |
| 2, second | 400, 400 | 0, 0 | 31, 19 | 119, 76 | 172, 150 | 79, 52 |
| 3, first | 400, 400 | 0, 0 | 35, 25 | 88, 66 | 130, 88 | 70, 65 |
| 3, second | 400, 399 | 0, 0.31 | 27, 23 | 76, 114 | 130, infinite | 60, 67 |
| 4, first | 400, 400 | 0, 0 | 21, 23 | 51, 69 | 62, 169 | 51, 60 |
| 4, second | 400, 400 | 0, 0 | 22, 22 | 77, 73 | 143, 170 | 61, 52 |
| 5, first | 400, 400 | 0, 0 | 19, 17 | 52, 41 | 76, 58 | 52, 41 |
| 5, second | 400, 400 | 0, 0 | 16, 20 | 64, 90 | 138, 161 | 46, 63 |
| 6, first | 377, 400 | 5.71, 0 | 19, 20 | infinite, 62 | infinite, 83 | 69, 61 |
| 6, second | 384, 400 | 4.03, 0 | 21, 20 | infinite, 70 | infinite, 126 | 82, 56 |
| Median of pairs 1 to 4 | 400, 400 | 0, 0 | 23, 20 | 67, 69 | 100, 138 | 58, 52 |
| Median of all | 400, 400 | 0, 0 | 21, 20 | 70, 69 | 130, 126 | 58, 54 |

- **No cost shows in the rate or the p99.** 9d9ad24 had the higher p99 in five runs of twelve, and the higher p99.9 in six. The release's own p99 ranged from 40 to 119 ms
  without pair 6, so a small cost would be hidden.
- **A cost in the p99.9 is not excluded.** The medians meet only with pair 6, in which the release shed over 1% in every second. That was the last group to run, and the generator's p99 lag
  rose from at most 1.3 ms to 3.1 ms, so the machines may be the cause. It was not examined.
- The reports do not count skipped followers, so these runs do not show how often the new rule acted.
- A replica's peak memory was 1,819 to 1,851 MiB in the release, and 1,819 to 1,883 MiB in 9d9ad24.
- Neither build came near a p99 of 20 ms at 400,000/s on these machines.

## What a pass does not mean

- **Far followers leave little margin.** At 200 ms each way, answers resumed after 2.52 s, but a call made after the cut was first answered at 3.31 s. The promise covers paths of
  up to 250 ms, which were not tried. For the next 20 s the group answered about 7% of the load, with gaps of up to 1.0 s, and a hollow follower took in only about 0.4 MB/s of transfers.
- **Hollow replicas arose, where the last run had none:** six spells of 22 to 121 s on the two followers that were slowed. The longest spanned two cuts of all. A snapshot of about 2 GB took 33 s
  with no cap. The first two spells began at the fault with two followers 100 to 200 ms late, whose silence was 1.70 s, against 0.86 s in the last run and 0.43 s in the one before.
  With one sample each, that does not show a regression.
- **As a measurement of waits, seed 901's benchmark is void.** Its generator lagged by 380 ms at the p99 and 797 ms at most. It still offered every request, and the silences are the recorder's.
- **Slow links cost most of the rate.** A majority that needs links of a twelfth of the load answered 2% to 8% of it.
- **Reading the disks took up to 9.4 s** after a cut of all five. The 3 s exclude that time. It also gives a full queue time to drain, so the 7 s outage is a
  weaker test here than with a small state.
- Over seed 901, outages included, 19% of the benchmark's requests were shed and 4% timed out.

The schedule was rebuilt from the last run's recorded times, so its gaps match only to a second or so, and the time to read a log before a restart varies. Each destroyed machine's log and stall counter went with it.

Not checked here: an MTU of 1,500, a lone witness, slow or damaged disks, slow links together with delay, a group of mixed releases, and the two builds past capacity.
