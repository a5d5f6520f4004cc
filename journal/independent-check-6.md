# The sixth independent check

Done by a model that wrote none of the code, with the harness of [the fifth check](independent-check-5.md), extended. It covers
what changed since the release at 0087780.

**No answer was wrong, lost or repeated in any run.** The final commit has not been checked yet.

## What is promised, and how it was checked

The six promises and their checks are those of the fifth check: Porcupine on each event's history, a replay by position, retries compared,
logs read after power cuts, lone witnesses, state digests, and doctored records that must be caught. These promises are new:

| New promise | Check |
|---|---|
| 4. The 3 s hold when the majority needs links down to a twelfth of the load, queueing up to 3 s, at either end, also after a power cut | The longest gap between answers |
| 4. They hold on paths of up to 250 ms each way. This bound was added after finding 21 | The same |
| A follower behind a slow link catches up under load | Ready within 90 s, which is the harness's own limit |
| Clients and replicas of the release work with the new ones, though old clients do not stop at a shut door | An upgrade under the release's benchmark, library and gateways |
| 5. No stall of 2 s, now counting waits behind stale pieces | The replicas' counter, and a tap on the follower's link |
| Syncs of 0.8 to 1.5 s cost a failover only its syncs | Recorded, with no limit |

The tap opens the follower's datagrams by `docs/sealing.md` and uses none of the product's code. A stall is the longest time, from a leader's kill,
in which the follower neither got new bytes of a chunk that it asked for in a later term nor acknowledged more in one. So it includes the election.

## Method

One machine, a network namespace for each process, and three runs at once on ten cores, at a load average of 20 to 55. The old plans are unchanged, except that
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
| oldclients | 30,000 | A rolling upgrade under the release's clients, with slow links, leader kills, power cuts and a lost disk in between |

## Runs

Times are seconds. "Silence" is the longest gap between answers with a majority, and figures in brackets are outside the promise. "New call" is the longest
wait until a call made at a given moment, or later, was answered; it has no limit. Every history was linearizable, and every doctored record was caught.

| Commit | Plan, seed | Copies, MTU, log | Histories | Silence | New call | Stall | Verdict, findings |
|---|---|---|---|---|---|---|---|
| 9c7c5e3 | lag 603 | majority, 1500, 64 MiB | 418 | **4.63** | 5.16 | 0.40 | **Fail: 21** |
| 9c7c5e3 | blackout 609 | majority, 1500, 1 GiB | 460 | **5.23** | 5.23 | 0.40 | **Fail: 18** |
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
| 68d8c4f | lag 614 | auto, 9000, 64 MiB | 402 | 1.24 | 2.96 | 0.88 | Pass |
| 68d8c4f | link 436 | all, 9000, 1 GiB | 570 | 1.90 | 3.39 | 0.40 | Pass |

In the one harness fault the recorder had failed to link, and the run was stopped with nothing recorded.

## Findings

21. Fixed in 68d8c4f, and older than the release. With 180 ms of delay into all four followers, votes split five terms running, and answers stopped for 5.11 s.
22. Fixed in 68d8c4f. With the sources' outbound links slow and deep, the stall counter reached 2.04 s, and the leader lost its quorum.
23. Fixed in 68d8c4f, and new in 75f3651. After a power cut, requests for payloads that were gone for good filled the new repair window, so a follower
    that the majority needed could not fetch its last entries. Answers stopped for up to 15.59 s.
24. Open. A follower that is fetching entries takes a foothold only when its apply thread happens to be idle: after 2.25 s in hollowcap 611, where 750 ms are documented.

## Changes to existing tests since 0087780

| Change | As strict? | Evidence |
|---|---|---|
| e835d4d: the fault tests' load is no longer told a replaced machine's address, and the benchmark may leave out a lagging replica | Yes | The tests still require every replica to be compared, and the replacement's test gains an assertion. With `--config` the benchmark now passes on a majority, and names the rest |
| The simulator's network gains bounded queues, slow outlets and sending delays | Yes | By reading: the defaults behave as before |
| `Hollow`'s fixture takes parameters | Yes | The defaults are the old values |
| `.ci/run` leaves `FullQueues`' two-digit seeds out under ASan | Yes | Those tests are new, and the plain stage runs them |
| 68d8c4f drops seed 12 from `FullQueues` and adds seed 2. Its last step, the draining of piled-up calls, now starts from emptied queues | The 3 s, yes | The test is newer than the release. Seed 12 passes all five scripts on that commit |
| Every other change | Yes | It only adds tests or seeds |

## Not checked

Separate machines. Rates and latencies, the 250 ms of a standby's reply, bounds on memory and disk (the new one for hollow replicas too), overload, wrong clocks, full disks, several groups,
backups, `vouch`, TLS, standing places, blocks, partial releases and refunds, archiving, and the feed. Slow links together with slow disks. Links under 30 Mbit/s that a majority needs.
