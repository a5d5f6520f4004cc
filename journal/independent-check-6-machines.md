# The sixth independent check, on separate machines

Done by a model that wrote none of the code, with the recorder and checker of [the fifth check](independent-check-5.md#separate-machines).
It is one run, seed 701, on commit 88cf0d7, and it was not repeated. [The sixth check](independent-check-6.md) has the runs on one machine.

**It passed. No answer was wrong, lost or repeated, and no minority answered. The longest silence with a majority was 1.02 s, and the
longest transfer stall 0.40 s.** The limits, 3 s and 2 s, were fixed beforehand.

## Method

Eight virtual machines with an MTU of 60,000 and a round trip of about 2 ms: five replicas of 4 cores with default settings, the recorder, a gateway and
the benchmark. The benchmark offered 60,000 requests/s (about 480 Mbit/s) for 500 s, with 1% loss, and its generator kept up. These machines' speeds
vary between runs, and their traffic goes through tunnels on their own cores, so the rates below are rough.

Power cuts were real, and those of all five came within 0.1 s. They keep direct writes, which the log uses, so before the last one the replicas
also held unsynced writes in the process. Neither shows that a physical disk honours a sync.

## Faults

They ran in this order. Silence is the longest gap between the recorder's answers.

| Fault | Silence, s | Notes |
|---|---|---|
| The leader's machine is destroyed and replaced | 0.28 | The fresh one was ready 8.6 s after its start |
| The leader and a follower pause for 6 s | 0.28 | The majority needs the fresh machine |
| The leader loses power | 0.25 | |
| The leader and a follower lose power | 0.26 | |
| No peer hears the leader | 0.25 | |
| The leader hears no peer | 0.68 | |
| The leader, a follower and a gateway are cut off | 0.13 | That gateway got no answer |
| All clients are cut off with the leader and a follower | 0.06, once healed | No answer meanwhile |
| Two followers are capped at 100 Mbit/s, and 5 s later the leader loses power | 0.23 | About 17,000 answers/s until the cap was lifted |
| Two are capped at 55 Mbit/s just as the leader loses power | 0.54 | 3,000 to 9,000 answers/s |
| All five send 150 ms late, and the leader loses power | 1.02 | 10,000 to 16,000 answers/s before the cut, and 700 to 1,800 after |
| Two followers send 100 to 200 ms late, and the leader loses power | 0.43 | 3,500 to 22,000 answers/s after the cut, falling |
| All five lose power | 0.07 from disks read | 7.92 s from the start |
| All five lose power, and three return for 30 s | 0.35 from disks read | 5.28 s from the start. The fresh machine is one of the three |

## Checks

| Check | Result |
|---|---|
| Porcupine, and the replay by position | 2,694 histories, all linearizable; 276,047 operations; 15,071 orders |
| Retries | 77,407 equal to the first answer, and 14,949 `id_reused` |
| Untrimmed writes whole in 3, 4 and 5 logs after the two cuts of all, and in fewer | 900, 70, 252, none |
| Tries with no majority | 169, none answered |
| Longest wait until a call made at a given moment, or later, was answered (no limit) | 1.51 s |
| Longest transfer stall, by the replicas' own counter | 0.40 s |
| Intact disks that rejoined | None |
| State digests at one index | The same on all five |
| The benchmark's own check | Passed: 26,252,766 answers, 931,703 orders read back, five replicas compared |
| Doctored records caught | 9 of 9 |

## What a pass does not mean

- **Long paths cost most of the rate.** With 150 ms on every replica's packets and the leader gone, the group answered about 2% of the load for the 9 s that the delay
  lasted, with mean waits of 0.9 to 1.6 s. It was back at full rate about a second later. No promise covers this, and its cause was not examined.
- **Reading the disks took up to 9.1 s** after the first cut of all five. The 3 s exclude that time.
- Over the whole run, outages included, 10% of the benchmark's requests were shed and 3% timed out.

The harness had no fault that touches the result. The schedule ran 39 s late after the replacement, with its gaps kept, and the load still covered every fault.
The destroyed machine's log and stall counter, for its first half minute of load, went with it.

Not checked here: an MTU of 1,500, hollow replicas (none arose), a lone witness, slow or damaged disks, and slow links together with delay or a power cut of all.
