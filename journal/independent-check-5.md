# The fifth independent check

Done by a model that wrote none of the code, with a new harness outside the repository, since the last was
lost. It covers what changed since the release at 95cc609. [The earlier checks](independent-check.md) have findings 1 to 11.

**No answer was wrong, lost or repeated in any run. On the final code, 9c7c5e3, promise 4 is still missed, by up to 1.7 s, when the
majority needs a follower behind an overloaded link with a deep queue (finding 18).** Separate machines ran earlier commits, and passed.

## What is promised, and how it was checked

| Promise | Check |
|---|---|
| 1. An answer is synced, payload included, in three logs | After a power cut of all five, `dump-log` of each. Every recorded write answered since the last lost disk is whole in three, counting a log that has trimmed it |
| 1. It outlives crashes, power cuts and trims | At the end every order, payload and seat map is read back. Every purchase and a tenth of other writes are sent again, or all at low rates |
| 2. Linearizable; no seat sold twice | Porcupine, one history for each event, without positions, and without log time unless holds expire |
| 2. Positions and log time agree with real time; replicas agree | A replay by position through the same model, written from `docs/inventory.md`. All five state digests at one index |
| 3. A retry gives the first result and stamp; other content gives `id_reused` | All answers to an ID are compared, across clients and gateways, HTTP ones byte for byte. Some race two contents |
| 3. Done, not done and unknown are told apart | Every unknown write is settled. One that is "not done" must have no effect |
| 4. A connected majority answers within 3 s, also if it needs a hollow replica, or syncs take 300 ms | The longest gap between answers. After a majority restarts, it counts from when that has read its disks |
| 4. A minority answers nothing | No try that began and ended in the cut is answered |
| 5. No transfer stalls for 2 s | The replicas' own counter, read five times a second, so this is not independent |
| 6. An empty, old or damaged disk does not vote | As the lone witness beside two that missed commits, it rejoins and nothing is answered. An intact disk must not rejoin |
| A rolling upgrade, SIGTERM and replacement work while selling | Done under the same load |

The 3 s and 2 s were fixed before the first run. Promised but **not checked here**: rates and latencies, the
250 ms of a standby's reply, bounds on memory and disk, overload, wrong clocks, full disks, several groups, backups,
`vouch`, sealing, TLS, standing places, blocks, partial releases and refunds, archiving, and the feed's contents.

## Method

The recorder has 24 callers, four to an event of twelve seats, on three library clients and two gateways. A fourth
client sends a write every 50 ms, whatever happens. `tessera bench` adds the load of `faults.toml` and checks its own answers.
On one machine each process has a network namespace behind a router, and a power cut is `kill -9` with
`--hold-unsynced-writes`. A preloaded library slows syncs, or the writes of the log or the mark alone.
Up to three runs shared ten cores, at a load average of 10 to 55.

| Plan | Requests/s | Faults, in an order drawn from the seed |
|---|---|---|
| mix | 20,000 | Kills and pauses of one, two and five; three returning; minority, one-way and partial partitions; a leader that clients cannot hear or reach; leader restarts during a catch-up; SIGTERM; gateway kills; replacement |
| disks | 20,000 | A lone witness with an intact, empty or old disk, or a bit flipped in its log or checkpoint. Six more flips, each followed by a hand-over to that replica |
| low | About 25 | 16 power cuts of all with the log or the mark slowed, so that marks get ahead of logs. 15 lone witnesses, eight with a disk 10 to 200 ms old, two with the last frame flipped |
| hollow | 50,000 | Two followers miss 62 s and return as the leader dies. While they are hollow: a second death, or a power cut of them or of all |
| hollowcap | 50,000 | The same behind links of 100 to 400 Mbit/s. Also only the old leader returns to them, or both lose their disks |
| storm | 20,000 | 13 such rounds after 12 s away, with little retained, and links of 60 to 200 Mbit/s that queue 50 or 500 ms. Also pauses, partitions, flips and lost whole disks |
| link | 30,000 | Two needed followers behind 50 to 300 Mbit/s that queue 0.3 to 2 s |
| crawl | 2,000 | One follower must catch up within 90 s behind 30 or 50 Mbit/s that queue 1 to 3 s. That limit is the harness's own |
| slow | 8,000 | Leader faults with all syncs taking 200 to 300 ms. One or two disks at 2 to 5 s. Outside the promise: all at 0.8 to 1.5 s |
| upgrade | 20,000 | From 95cc609, one replica at a time, with leader kills, power cuts and a lost disk in between |
| mixed | 20,000 | Hollow rounds with two replicas at 95cc609. The manual promises no 3 s here |

**The check can fail.** Each record is doctored in up to nine ways, and all were caught: a lost order, a changed payload, a stale read
and a sold seat held again (by Porcupine), a retry run again, other content accepted, a minority's answer, 3.2 s of silence,
and three logs without their payloads.

## One machine

Times are seconds. Silences in brackets are outside the promise. "Restart" is the longest wait for a first answer after
a majority restarted: from when it had read its disks, then from its start. Every history was linearizable.

| Commit | Plan, seed | Copies, MTU, log | Histories | Silence | Restart | Stall | Verdict, findings |
|---|---|---|---|---|---|---|---|
| 35537f1 | smoke 400 | all, 9000, 1 GiB | 157 | 0.29 | 0.29, 0.53 | 0.00 | Harness fault, below |
| 35537f1 | disks 404 | auto, 9000, 1 GiB | 746 | 0.45 | 0.43, 0.81 | 0.01 | Pass |
| 35537f1 | low 408 | majority, 9000, 1 GiB | 38 | 0.60 | 0.48, 0.81 | 0.00 | Pass, after a harness fault |
| 35537f1 | hollow 402 | majority, 9000, 64 MiB | 2,007 | 0.55 | 0.35, 0.80 | 0.40 | Pass |
| 35537f1 | mix 401 | auto, 1500, 1 GiB | 1,390 | 0.66 | 0.32, 0.65 | 0.40 | Pass |
| 35537f1 | low 410 | auto, 9000, 64 MiB | 40 | 0.77 | 0.60, 0.91 | 0.00 | Pass |
| 35537f1 | hollowcap 403 | all, 1500, 64 MiB | 2,400 | 0.87 | 0.49, 1.34 | 0.40 | Pass |
| 35537f1 | slow 406 | all, 9000, 64 MiB | 641 | 2.16 (21.27) | 0.35, 0.43 | 0.00 | Pass |
| 35537f1 | upgrade 407 | auto, 1500, 64 MiB | 705 | 0.47 | 0.47, 0.64 | 0.00 | Pass |
| 35537f1 | link 405 | majority, 1500, 1 GiB | 650 | **21.65** |  | 0.41 | **Fail: 18** |
| 35537f1 | crawl 413 | auto, 1500, 1 GiB | 2,953 | 0.05 |  | 0.42 | **Fail: 15** |
| c81322c | storm 411 | majority, 1500, 64 MiB | 2,161 | **5.96** | 10.31, 10.66 | 0.40 | **Fail: 18** |
| c81322c | crawl 413 | auto, 1500, 1 GiB | 2,228 | 0.25 |  | 0.14 | **Fail: 19** |
| c81322c | low 416 | auto, 9000, 1 GiB | 38 | 0.51 | 0.49, 0.63 | 0.00 | Pass |
| c81322c | link 405 | majority, 1500, 1 GiB | 638 | **14.69** |  | 0.40 | **Fail: 18** |
| c81322c | storm 412 | all, 9000, 64 MiB | 3,339 | 1.86 | 1.45, 1.80 | 0.40 | Pass |
| c81322c | mixed 414 | majority, 9000, 64 MiB | 1,398 | (2.91) | 2.91, 3.26 | 0.00 | Pass |
| c81322c | upgrade 420 | majority, 9000, 1 GiB | 668 | 0.34 | 0.34, 0.72 | 0.00 | Pass |
| c81322c | hollowcap 421 | all, 1500, 1 GiB | 2,512 | 0.89 | 0.65, 1.17 | 0.41 | Pass |
| c81322c | mix 424 | all, 9000, 1 GiB | 1,440 | 0.67 | 0.31, 0.81 | 0.40 | Pass |
| c81322c | slow 425 | auto, 1500, 1 GiB | 617 | 1.32 (19.00) | 0.27, 0.48 | 0.00 | Pass |
| c81322c | disks 423 | majority, 1500, 64 MiB | 799 | 0.69 | 0.69, 0.88 | 0.02 | Pass |
| 19b49b2 | storm 411 | majority, 1500, 64 MiB | 2,233 | **7.08** | 4.53, 4.76 | 0.40 | **Fail: 18** |
| 19b49b2 | link 405 | majority, 1500, 1 GiB | 706 | **11.50** |  | 0.40 | **Fail: 18** |
| 19b49b2 | slow 406 | all, 9000, 64 MiB | 638 | 2.09 (23.51) | 0.32, 0.59 | 0.00 | Pass |
| 19b49b2 | storm 412 | all, 9000, 64 MiB | 2,608 | 1.84 | 1.16, 2.00 | 0.41 | Pass |
| 19b49b2 | crawl 413 | auto, 1500, 1 GiB | 2,416 | 0.05 |  | 0.00 | **Fail: 19** |
| 9c7c5e3 | hollowcap 433 | all, 1500, 1 GiB | 2,335 | 1.07 | 0.47, 1.32 | 0.41 | Pass |
| 9c7c5e3 | crawl 413 | auto, 1500, 1 GiB | 2,201 | 0.05 |  | 0.00 | **Fail: 19** |
| 9c7c5e3 | link 405 | majority, 1500, 1 GiB | 660 | **4.23** |  | 0.40 | **Fail: 18** |
| 9c7c5e3 | storm 411 | majority, 1500, 64 MiB | 2,157 | 3.00 | 3.00, 3.80 | 0.40 | Pass |
| 9c7c5e3 | low 408 | majority, 9000, 1 GiB | 39 | 0.73 | 0.57, 0.73 | 0.00 | Pass |
| 9c7c5e3 | mix 431 | auto, 1500, 64 MiB | 1,289 | 0.69 | 0.46, 0.90 | 0.40 | Pass |
| 9c7c5e3 | low 435 | majority, 1500, 64 MiB | 39 | 0.48 | 0.48, 0.59 | 0.00 | Pass |
| 9c7c5e3 | hollow 432 | majority, 9000, 1 GiB | 2,065 | 0.67 | 0.67, 1.64 | 0.00 | Pass |
| 9c7c5e3 | disks 434 | auto, 9000, 64 MiB | 623 | 0.85 | 0.85, 1.20 | 0.02 | Pass |
| 9c7c5e3 | smoke 400 | all, 9000, 1 GiB | 102 | 0.33 | 0.33, 0.65 | 0.00 | Pass |
| 9c7c5e3 | mixed 438 | majority, 9000, 64 MiB | 1,210 | (3.64) | 3.64, 4.11 | 0.01 | Pass |
| 9c7c5e3 | storm 437 | auto, 1500, 64 MiB | 1,970 | 2.75 | 1.95, 2.27 | 0.40 | Pass |
| 9c7c5e3 | slow 406 | all, 9000, 64 MiB | 564 | 1.96 (26.46) | 0.29, 0.60 | 0.00 | Pass |
| 9c7c5e3 | link 436 | all, 9000, 1 GiB | 731 | **4.72** |  | 0.40 | **Fail: 18** |
| 9c7c5e3 | upgrade 439 | all, 1500, 64 MiB | 688 | 0.33 | 0.33, 0.60 | 0.00 | Pass |
| 9c7c5e3 | slow 440 | auto, 9000, 1 GiB | 574 | 1.25 (5.59) | 0.30, 0.72 | 0.00 | Pass |

On c81322c the 10.31 s of seed 411 run across a further power cut. Seed 411 passed on 9c7c5e3 by a millisecond, with 2.999 s. A seed fixes the faults but not the timing, so that is no margin.
Silence is the gap between any two answers. The wait until a call made at a given moment, or later, was answered is longer: on 9c7c5e3 up to
3.82 s in storm and 4.94 s in link. It was recorded, and no limit was set on it.

Two faults were the harness's. In the trial, seed 400, the log audit misread the tag of a raced ID's second content, and so missed
22 writes; the reader was corrected. In seed 408 the forged silence fell in a time with no majority; placed properly, it was caught in the same record.

## Separate machines

Eight virtual machines with an MTU of 60,000: five replicas of 4 cores, the recorder, a gateway and the benchmark. Power cuts were real, and those of
all five came within 0.4 s. They keep direct writes, which the log uses, so seed 502 also held unsynced writes in the process. Neither shows that a physical disk honours a sync.

Seeds 501 and 503 lost the leader's machine for a fresh one, which was then needed. Then came pauses, power cuts of one, two and twice all five (once with three returning),
one-way and minority partitions, a leader that clients could not hear, and a lone witness with an empty disk. In seed 502 two followers missed 63 s and returned as the leader
lost power, three times. While they were hollow a second leader was killed (with their links at 300 Mbit/s), then all lost power, then they alone did.

| | Seed 501 | Seed 503 | Seed 502 |
|---|---|---|---|
| Commit, copies | d3a99f1, `majority` | d3a99f1, `majority` | 19b49b2, `auto` |
| The benchmark's requests/s, and its answers checked | None | 80,000; 27,837,419 | 50,000; 14,785,896 |
| Histories, all linearizable; operations; orders | 2,387; 247,891; 13,754 | 2,100; 216,587; 11,851 | 2,316; 239,089; 13,167 |
| Untrimmed writes whole in 3, 4 and 5 logs, and in fewer | 3,772, 189, 1,252, none | 1,018, 73, 276, none | 617, 220, 6, none |
| Tries with no majority, none answered | 612 | 548 | |
| Longest silence with a majority | 0.41 s | 0.67 s | 0.83 s |
| Longest restart, from disks read and from the start | 0.41, 1.07 s | 0.31, 4.78 s | 0.72, 2.62 s |
| Longest transfer stall | 0.40 s | 0.40 s | 0.01 s |
| Verdict | Pass | Pass | Pass |

- In seed 501 the harness gave the benchmark a wrong flag, so the recorder was the only load. The harness also lost its list of fault times, which was rebuilt from the schedule's own record.
- As a measurement seed 503 is void, because the generator lagged. Its fresh machine was ready in 4 s.
- In seed 502 the two followers were hollow for 16 to 26 s each time, and every further fault fell within that.

## An interrupted check before this one

It left no entry, and its harness and records are lost. These results are from the author's notes, and were not verified here.
Its seeds cannot be repeated; the hollow, hollowcap and storm plans stand in for them. No answer was wrong or lost.

| Commit | Seeds | Result |
|---|---|---|
| 95cc609 | 301 | Only silences of 3.3 to 16 s, while a majority waited for a snapshot (finding 7) |
| a0210b4, the first hollow version | 311, 312, 314, 315 | Missed the 3 s: findings 12 and 13, fixed in 1574fe2 |
| Upgrades from 95cc609 | 313, 343 | Passed |
| 1574fe2 | 331, 333, 334 | Passed, with at most 2.09 s |
| 1574fe2 | 332 | 12.3 s: finding 14, fixed in 4d674d5 and 35537f1. The author's rerun then had 1.63 s |

Its finding 15 is the catch-up behind a slow link.

## Changes to existing tests since 95cc609

| Change | As strict? | Evidence |
|---|---|---|
| cd307da: the request that proves slow syncs has 4,000 bytes | Yes | The timed calls and limits are the same. It fails with no delay injected. With 4,000 bytes in the timed calls too, it passes in 2.3 s |
| ff3adb6: a crowded follower's script accepts either sign, and a second has a narrower link | **No: finding 16** | With relief for a crowded replica switched off, the old script fails at 95cc609 on all three seeds. At 35537f1 every follower script passes, and only the leader's notice |
| 0f5dc43: a mute leader need not give way | Yes | It keeps the check of progress, repeats it ten times and forbids an election. It fails if vouching for copies is ignored |
| a0210b4: `ALeaderStays` has a 5 s tail, not 3 s, and no bulk catch-up | Yes | The assertions are the same, and it fails if a quorum's progress is not counted. The default settings are no longer what it tests |
| 1574fe2 moved the start of `AFullLogSlows` from 1.5 to 2 s, and 4d674d5 moved it back | Yes for silence; not quite for the ration | The lower bound covers all that it did and 0.5 s more. The upper bound skips the first half second. The test is newer than the release |
| 9c7c5e3: `TheWindowGrowsToFillALongPath` offers 200 calls a second, not 20,000 | **No: finding 20** | With the channel's `on_blocked` call deleted, the old text fails and the new one passes. The old text passes on the real code |
| 6a33dde removes the test of segments that were only allocated | Yes | That feature went with it, and both are newer than the release |
| The simulator starts a due mark beside the log's sync; seeds are lists; signatures and fixtures | Yes | It follows the product. Seeds were only added, and no assertion changed |
| The fullest status counts its tail; the log's fuzzer gains a mode | Yes | By reading: the first is stricter, and the old mode keeps its bound |

## Findings

| Earlier finding | Now |
|---|---|
| 7, a majority waits for a snapshot | Fixed by hollow replicas, except as in 18 |
| 8, the benchmark leaves out a replica at a new address | Still holds: seed 401 compared four. The manual says so |
| 10, no test runs the allowance through the channel | Fixed in 5e897ac. Deleting either call fails `Batching.DemandPastCapacity` |
| 11, hand-overs because "clients do not get its replies" | Gone: 0f5dc43 removed the rule. With a leader that clients cannot hear, answers went on |
| 15, catch-up behind a slow link | Fixed in ea38983. At 50 Mbit/s with a 3 s queue, a follower was not ready in 90 s before, and is in 9 s |

16. Fixed in cb287a3. A test became weaker in ff3adb6, as above. The new script fails on all three seeds with relief switched off.
17. Open, outside the promise. With every sync at 0.8 to 1.5 s and no other fault, the leader handed over because "the log stays full", and
    its heir stepped down with "nothing commits". Nothing was answered for 12.8 s, and for 21.3 s with a leader kill. On 9c7c5e3 that seed has 5.3 and 26.5 s.
18. **Eased, still open: promise 4 is missed when clients fill a deep queue in front of the followers that the quorum needs.** At first each new
    leader "lost touch with a quorum" half a second after winning, and silences reached 21.65 s. c6d303b makes leaders more patient and slows retries, and
    9c7c5e3 slows new bodies too. What is left is 3.1 to 4.7 s, at 50 or 100 Mbit/s under 240 Mbit/s of load, with queues of 0.3 to 1 s. Queues of 50 ms pass.
19. Open, and no promise is broken. At 30 Mbit/s a follower does not catch up in 90 s, because clients go on sending it about 2.2 MB/s of bodies that it drops.
    In two of those four runs the benchmark's check also failed with "replicas could not be compared", although four were healthy.
20. Fixed in 58d9ea1, which restores the text that was tried above. A test lost its point in 9c7c5e3, by a stray replacement.
