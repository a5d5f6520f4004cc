# The sixth independent check

Done by a model that wrote none of the code, with the harness of [the fifth check](independent-check-5.md), extended. It covers
what changed since the release at 0087780.

**No answer was wrong, lost or repeated in any run. On the final code, 0266ae6, promise 4 was missed once, by 0.03 s: two replicas were paused together, and
the majority needed two followers behind 20 Mbit/s, the slowest link that it covers (finding 25).** Its other 18 runs passed.
[Separate machines](independent-check-6-machines.md) ran 88cf0d7, and passed.

## What is promised, and how it was checked

The six promises and their checks are those of the fifth check: Porcupine on each event's history, a replay by position, retries compared,
logs read after power cuts, lone witnesses, state digests, and doctored records that must be caught. These promises are new:

| New promise | Check |
|---|---|
| 4. The 3 s hold when the majority needs links down to a twelfth of the load and 20 Mbit/s, queueing up to 3 s, at either end, also after a power cut | The longest gap between answers |
| 4. They hold on paths of up to 250 ms each way. This bound was added after finding 21 | The same |
| A follower behind a slow link catches up under load | Ready within 90 s, which is the harness's own limit |
| Clients and replicas of the release work with the new ones, though old clients do not stop at a shut door | An upgrade under the release's benchmark, library and gateways |
| 5. No stall of 2 s, now counting waits behind stale pieces | The replicas' counter, and a tap on the follower's link |
| Syncs of 0.8 to 1.5 s cost a failover only its syncs | Recorded, with no limit |

The tap opens the follower's datagrams by `docs/sealing.md` and uses none of the product's code. A stall is the longest time, from a leader's kill,
in which the follower neither got new bytes of a chunk that it asked for in a later term nor acknowledged more in one. So it includes the election.

## Method

One machine, a network namespace for each process, and three runs at once on ten cores, or from 88cf0d7 on four on 14 cores. Other work shared the
machine, whose load average was 20 to 85. The old plans are unchanged, except that
`upgrade` starts from 9c7c5e3, the release but for a tidying commit. Each plan's limits were fixed before its first run. Slow links are token buckets. This kernel has no
`netem`, so a small program delays packets. 30,000 requests/s are about 240 Mbit/s.

| New plan | Requests/s | Faults |
|---|---|---|
| narrow | 30,000 | One to five inbound links slow to 30 to 200 Mbit/s, queueing 5 ms to 3 s, with no absence. 0 to 6 s later the leader is killed, paused, cut off, restarted or stopped |
| outlet | 30,000 | A slow leader. Slow outbound links of the leader, followers or clients, or both ways |
| sources | 30,000 | Two followers return as the leader dies, and the other two send at 30 to 200 Mbit/s |
| shut | 30,000 | With two slow followers: power cuts, one or two deaths or pauses, a lost disk, a hand-over, a minority, flapping links |
| blackout | 30,000 | 14 power cuts of all. Three return, some behind slow links or a little short of entries |
| lag | 10,000 | Up to 200 ms of delay, jitter or reordering for two to five replicas, or 1.5 s for one. Then the leader fails |
| far | 5,000 | 100 to 250 ms each way on every path. Then the leader fails, or it and a follower |
| stale | 20,000 | Up to 25 restarts of the leader, some with a second source, while a tapped follower catches up at 10 to 400 Mbit/s |
| busy | 50,000 | Two followers miss 20 to 50 s and return as the leader dies. They share one core |
| edge | 27,000 | Ten rounds from narrow, link, blackout, sources and shut at the stated bound, 20 Mbit/s |
| twodie | 27,000 | Twelve rounds of two slow followers at that bound, with 3 s queues. The leader and another die or pause. twodie30 has 30 Mbit/s under 30,000 |
| oldclients | 30,000 | A rolling upgrade under the release's clients, with slow links, leader kills, power cuts and a lost disk in between |

## Runs

Times are seconds. "Silence" is the longest gap between answers with a majority, and figures in brackets are outside the promise. "New call" is the longest
wait until a call made at a given moment, or later, was answered; it has no limit. Every history was linearizable, and every doctored record was caught.

| Commit | Plan, seed | Copies, MTU, log | Histories | Silence | New call | Stall | Verdict, findings |
|---|---|---|---|---|---|---|---|
| 9c7c5e3 | lag 603 | majority, 1500, 64 MiB | 418 | **4.63** | 5.16 | 0.40 | **Fail: 21** |
| 9c7c5e3 | blackout 609 | majority, 1500, 1 GiB | 460 | **5.23** | 5.23 | 0.40 | **Fail: 18** |
| 9c7c5e3 | busy 619 | all, 1500, 64 MiB | 684 | **8.36** | 8.38 | 0.04 | **Fail: 24** |
| 75f3651 | outlet 602 | auto, 9000, 64 MiB | 569 | 2.74 | 6.68 | **2.04** | **Fail: 22** |
| 75f3651 | narrow 601 | all, 1500, 1 GiB | 475 | 0.44 | 0.75 | 0.09 | Pass |
| 75f3651 | lag 603 | majority, 1500, 64 MiB | 384 | **5.11** | 5.84 | 1.12 | **Fail: 21** |
| 75f3651 | storm 411 | majority, 1500, 64 MiB | 1,572 | **9.39** | 9.39 | 0.41 | **Fail: 23** |
| 75f3651 | link 405 | majority, 1500, 1 GiB | 608 | 1.50 | 2.76 | 0.35 | Pass |
| 75f3651 | shut 604 | all, 9000, 1 GiB | 499 | **3.04** | 3.04 | 0.40 | **Fail: 23** |
| 75f3651 | stale 605 | auto, 1500, 1 GiB | 683 | 0.73 | 0.81 | 0.41; wire 0.71 | Pass |
| 75f3651 | sources 607 | all, 1500, 64 MiB | 361 | 2.85 | 6.83 | 1.31 | Pass |
| 75f3651 | oldclients 606 | majority, 9000, 64 MiB | 635 | 0.39 (0.26) | 0.40 | 0.10 | Pass |
| 75f3651 | narrow 608 | auto, 9000, 1 GiB | 556 | 0.25 | 0.57 | 0.24 | Pass |
| 75f3651 | link 436 | all, 9000, 1 GiB | 585 | 1.83 | 6.51 | 0.40 | Pass |
| 75f3651 | crawl 413 | auto, 1500, 1 GiB | 724 | 0.05 | 0.12 | 0.04 | Pass |
| 75f3651 | blackout 609 | majority, 1500, 1 GiB | 454 | 0.86 | 1.54 | 0.08 | Pass |
| 75f3651 | slow 406 | all, 9000, 64 MiB | 376 | 1.43 (5.60) | 2.16 | 0.06 | Pass |
| 75f3651 | hollowcap 611 | auto, 1500, 64 MiB | 1,676 | **15.59** | 15.59 | 0.41 | **Fail: 23** |
| 75f3651 | mix 612 | majority, 9000, 1 GiB | 933 | 0.63 | 0.73 | 0.41 | Pass |
| 68d8c4f | storm 411 | majority, 1500, 64 MiB | | | | | Harness fault: no recorder |
| 68d8c4f | storm 411 | majority, 1500, 64 MiB | 1,354 | 1.06 | 1.48 | 0.41 | Pass |
| 68d8c4f | shut 604 | all, 9000, 1 GiB | 324 | 2.11 | 2.22 | 0.18 | Pass |
| 68d8c4f | lag 603 | majority, 1500, 64 MiB | 380 | 1.58 | 2.01 | 1.17 | Pass |
| 68d8c4f | hollowcap 611 | auto, 1500, 64 MiB | 1,663 | 2.57 | 2.63 | 0.40 | Pass |
| 68d8c4f | outlet 602 | auto, 9000, 64 MiB | 622 | 1.67 | 3.78 | 0.38 | Pass |
| 68d8c4f | far 616 | all, 9000, 1 GiB | 246 | 2.11 | 2.88 | 0.04 | Pass |
| 68d8c4f | sources 607 | all, 1500, 64 MiB | 456 | 2.56 | 5.98 | 0.32 | Pass |
| 68d8c4f | storm 613 | all, 1500, 64 MiB | 1,736 | 0.95 | 1.50 | 0.41 | Pass |
| 68d8c4f | lag 614 | auto, 9000, 64 MiB | 402 | 1.24 | 2.96 | 0.88 | Pass |
| 68d8c4f | link 436 | all, 9000, 1 GiB | 570 | 1.90 | 3.39 | 0.40 | Pass |
| 68d8c4f | shut 615 | majority, 1500, 64 MiB | 488 | 1.62 | 2.78 | 0.09 | Pass |
| 68d8c4f | busy 619 | all, 1500, 64 MiB | 712 | **6.64** | 6.79 | 0.30 | **Fail: 24** |
| 68d8c4f | hollowcap 433 | all, 1500, 1 GiB | 1,718 | 1.45 | 1.99 | 0.40 | Pass |
| 68d8c4f | disks 617 | auto, 1500, 1 GiB | 570 | 1.27 | 2.53 | 0.23 | Pass |
| 68d8c4f | blackout 618 | majority, 9000, 64 MiB | 361 | 0.83 | 2.59 | 0.09 | Pass |
| 88cf0d7 | storm 411 | majority, 1500, 64 MiB | 1,521 | 1.80 | 1.97 | 0.41 | Pass |
| 88cf0d7 | busy 619 | all, 1500, 64 MiB | 773 | 1.52 | 1.96 | 0.09 | Pass |
| 88cf0d7 | hollowcap 611 | auto, 1500, 64 MiB | 1,542 | 1.63 | 1.72 | 0.41 | Pass |
| 88cf0d7 | lag 603 | majority, 1500, 64 MiB | 474 | 1.63 | 1.72 | 1.34 | Pass |
| 88cf0d7 | shut 604 | all, 9000, 1 GiB | 413 | 2.25 | 2.57 | 0.63 | Pass |
| 88cf0d7 | edge 640 | all, 9000, 1 GiB | 343 | **4.20** | 7.08 | 1.14 | **Fail: 25** |
| 88cf0d7 | far 616 | all, 9000, 1 GiB | 244 | 1.63 | 2.68 | 0.02 | Pass |
| 88cf0d7 | outlet 602 | auto, 9000, 64 MiB | 658 | 1.66 | 3.14 | 0.40 | Pass |
| 88cf0d7 | hollow 620 | auto, 9000, 1 GiB | 1,695 | 1.40 | 1.43 | 0.40 | Pass |
| 88cf0d7 | link 405 | majority, 1500, 1 GiB | 607 | 1.65 | 2.16 | 0.24 | Pass |
| 88cf0d7 | link 436 | all, 9000, 1 GiB | 570 | 1.74 | 2.41 | 0.40 | Pass |
| 88cf0d7 | busy 627 | majority, 1500, 64 MiB | 591 | 1.47 | 1.53 | 0.11 | Pass |
| 88cf0d7 | mix 621 | majority, 1500, 1 GiB | 697 | 0.66 | 0.69 | 0.41 | Pass |
| 88cf0d7 | crawl 413 | auto, 1500, 1 GiB | 503 | 0.22 | 0.32 | 0.10 | Pass |
| 88cf0d7 | blackout 609 | majority, 1500, 1 GiB | 374 | 0.50 | 0.77 | 0.13 | Pass |
| 88cf0d7 | disks 622 | all, 9000, 64 MiB | 577 | 0.47 | 0.69 | 0.10 | Pass |
| 88cf0d7 | low 623 | auto, 1500, 64 MiB | 38 | 0.66 | 0.66 | 0.01 | Pass |
| 44f3591 | edge 640 | all, 9000, 1 GiB | 352 | 2.67 | 4.46 | 0.63 | Pass |
| 44f3591 | hollowcap 611 | auto, 1500, 64 MiB | 1,696 | 1.45 | 1.53 | 0.41 | Pass |
| 44f3591 | storm 411 | majority, 1500, 64 MiB | 1,762 | 0.84 | 1.86 | 0.41 | Pass |
| 44f3591 | edge 641 | auto, 1500, 1 GiB | 300 | 2.00 | 4.32 | 0.88 | Pass |
| 44f3591 | hollow 620 | auto, 9000, 1 GiB | 1,695 | 0.86 | 0.88 | 0.40 | Pass |
| 44f3591 | link 405 | majority, 1500, 1 GiB | 581 | 1.49 | 2.25 | 0.35 | Pass |
| 44f3591 | link 436 | all, 9000, 1 GiB | 634 | 1.89 | 2.48 | 0.39 | Pass |
| 44f3591 | twodie 644 | auto, 9000, 1 GiB | 419 | **3.45** | 5.49 | 0.60 | **Fail: 25** |
| 44f3591 | busy 619 | all, 1500, 64 MiB | 709 | 1.48 | 1.54 | 0.06 | Pass |
| 44f3591 | shut 604 | all, 9000, 1 GiB | 444 | **3.29** | 3.85 | 0.27 | **Fail: 26** |
| 44f3591 | sources 607 | all, 1500, 64 MiB | 402 | 1.83 | 2.60 | 0.28 | Pass |
| 44f3591 | mix 639 | majority, 1500, 64 MiB | 1,066 | 0.75 | 0.79 | 0.41 | Pass |
| 44f3591 | disks 622 | all, 9000, 64 MiB | 516 | 0.63 | 0.63 | 0.09 | Pass |
| 44f3591 | twodie30 644 | auto, 9000, 1 GiB | 419 | 1.54 | 3.32 | 0.34 | Pass |
| 44f3591 | low 623 | auto, 1500, 64 MiB | 39 | 0.67 | 0.68 | 0.00 | Pass |
| 44f3591 | upgrade 624 | majority, 9000, 1 GiB | 480 | 0.33 | 0.34 | 0.17 | Pass |
| 44f3591 | storm 628 | all, 9000, 64 MiB | 1,749 | 0.83 | 1.56 | 0.40 | Pass |
| 44f3591 | outlet 602 | auto, 9000, 64 MiB | 606 | 1.71 | 2.18 | 0.21 | Pass |
| 44f3591 | lag 603 | majority, 1500, 64 MiB | 330 | 1.09 | 1.55 | 1.39 | Pass |
| 44f3591 | crawl 413 | auto, 1500, 1 GiB | 531 | 0.23 | 0.29 | 0.18 | Pass |
| 44f3591 | blackout 609 | majority, 1500, 1 GiB | 445 | 1.30 | 1.73 | 0.05 | Pass |
| 0266ae6 | shut 604 | all, 9000, 1 GiB | 390 | 1.47 | 2.43 | 0.13 | Pass |
| 0266ae6 | twodie 644 | auto, 9000, 1 GiB | 340 | **3.03** | 3.12 | 0.80 | **Fail: 25** |
| 0266ae6 | storm 411 | majority, 1500, 64 MiB | 2,033 | 0.85 | 1.88 | 0.40 | Pass |
| 0266ae6 | hollowcap 611 | auto, 1500, 64 MiB | 1,568 | 1.42 | 2.35 | 0.41 | Pass |
| 0266ae6 | edge 640 | all, 9000, 1 GiB | 348 | 2.64 | 4.57 | 0.79 | Pass |
| 0266ae6 | mix 639 | majority, 1500, 64 MiB | 896 | 0.68 | 0.70 | 0.40 | Pass |
| 0266ae6 | link 405 | majority, 1500, 1 GiB | 598 | 1.69 | 1.78 | 0.28 | Pass |
| 0266ae6 | disks 622 | all, 9000, 64 MiB | 525 | 0.50 | 0.50 | 0.24 | Pass |
| 0266ae6 | link 436 | all, 9000, 1 GiB | 640 | 1.54 | 3.00 | 0.40 | Pass |
| 0266ae6 | lag 603 | majority, 1500, 64 MiB | 361 | 2.29 | 3.08 | 1.24 | Pass |
| 0266ae6 | busy 619 | all, 1500, 64 MiB | 644 | 1.59 | 1.62 | 0.09 | Pass |
| 0266ae6 | low 623 | auto, 1500, 64 MiB | 38 | 0.53 | 0.54 | 0.00 | Pass |
| 0266ae6 | outlet 602 | auto, 9000, 64 MiB | 708 | 1.70 | 2.98 | 0.19 | Pass |
| 0266ae6 | stale 605 | auto, 1500, 1 GiB | 844 | 0.72 | 0.79 | 0.40; wire 1.08 | Pass |
| 0266ae6 | oldclients 625 | all, 1500, 1 GiB | 608 | 1.00 (1.40) | 1.24 | 1.28 | Pass |
| 0266ae6 | slow 406 | all, 9000, 64 MiB | 480 | 1.95 (13.10) | 2.98 | 0.02 | Pass |
| 0266ae6 | crawl 413 | auto, 1500, 1 GiB | 745 | 0.49 | 0.53 | 0.12 | Pass |
| 0266ae6 | blackout 609 | majority, 1500, 1 GiB | 497 | 1.23 | 1.39 | 0.08 | Pass |
| 0266ae6 | shut 630 | majority, 9000, 64 MiB | 487 | 0.88 | 1.59 | 0.05 | Pass |

In the one harness fault the recorder had failed to link, and the run was stopped with nothing recorded.

## Findings

21. Fixed in 68d8c4f, and older than the release. With 180 ms of delay into all four followers, votes split five terms running, and answers stopped for 5.11 s.
22. Fixed in 68d8c4f. With the sources' outbound links slow and deep, the stall counter reached 2.04 s, and the leader lost its quorum.
23. Fixed in 68d8c4f, and new in 75f3651. After a power cut, requests for payloads that were gone for good filled the new repair window, so a follower
    that the majority needed could not fetch its last entries. Answers stopped for up to 15.59 s.
24. Fixed in 88cf0d7, and older than the release. A follower that was fetching entries took a foothold only when its apply thread happened to be idle.
    With two such followers on one core, answers stopped for up to 6.64 s, and for 8.36 s on the release.
25. **Eased, still open: promise 4 can be missed at the stated bound of 20 Mbit/s, with a 3 s queue.** With slow sources, snapshots held up repairs for 4.20 s, which 44f3591 fixed.
    What is left is the leader and a second replica failing together. The winner "lost touch with a quorum" within 1.3 s and had to be elected again: 3.45 s on 44f3591.
    On 0266ae6 that happened in one round of twelve, just as a follower ended its catch-up, and took 3.03 s. The next longest took 2.59 s.
26. Addressed in 0266ae6. After a power cut of all, two followers behind 30 Mbit/s lacked about 330 entries, too few for a catch-up and so for a foothold. They
    fetched 5 MB by repair, and the first answer came after 3.29 s. The seed now passes, but it also passed on two earlier commits: a seed fixes the faults, not the timing.

| Earlier finding | Now |
|---|---|
| 17, slow syncs cost elections | In slow 406 the longest silence with syncs of 0.8 to 1.5 s fell from 26.46 s to 5.60 s on 75f3651, and was 13.10 s on 0266ae6 |
| 18, full queues | The old seeds pass: link 405 and 436, and storm 411. What remains is 25. A new call may still wait up to 7 s there, as the manual says |
| 19, no catch-up at 30 Mbit/s | Fixed. crawl 413 passes |

Two things break no promise. Where the quorum needs two followers whose packets leave 150 ms late, 44f3591 sold 2,200 to 3,700 requests/s of 10,000, and the release 3,300 to 8,700, in one run of each.
In storm 411 on 88cf0d7, at a load
average near 80, one of the three remaining replicas took no entry for 1.8 s with no further fault. It went on when its checkpoint finished, so its log was probably full.

## Changes to existing tests since 0087780

| Change | As strict? | Evidence |
|---|---|---|
| e835d4d: the fault tests' load is no longer told a replaced machine's address, and the benchmark may leave out a lagging replica | Yes | The tests still require every replica to be compared, and the replacement's test gains an assertion. With `--config` the benchmark now passes on a majority, and names the rest |
| The simulator's network gains bounded queues, slow outlets and sending delays | Yes | By reading: the defaults behave as before |
| `Hollow`'s fixture takes parameters | Yes | The defaults are the old values |
| `.ci/run` leaves `FullQueues`' two-digit seeds out under ASan | Yes | Those tests are new, and the plain stage runs them |
| 68d8c4f drops seed 12 from `FullQueues` and adds seed 2. Its last step, the draining of piled-up calls, now starts from emptied queues | The 3 s, yes | The test is newer than the release. Seed 12 passes all five scripts on that commit, and is back in 88cf0d7 |
| 0266ae6: two repair tests pass `true` to `poll` | Yes | That is the old behaviour |
| Every other change | Yes | It only adds tests, seeds or assertions |

## Not checked

On the final commit: separate machines, and the plans hollow, narrow, sources, far, twodie30 and upgrade, which passed on earlier ones. On any: rates and latencies, the 250 ms of a standby's reply, bounds on memory and disk (the new one for hollow replicas too), overload, wrong clocks, full disks, several groups,
backups, `vouch`, TLS, standing places, blocks, partial releases and refunds, archiving, and the feed. Slow links together with slow disks.
