# The eighth independent check

Done by a model that wrote none of the code. It covers what changed since the release at 2214a8f, and above all the two misses that
[the seventh check](independent-check-7.md) left open.

**No answer was wrong, lost or repeated in any run. On the last two commits that were run, af0f946 and 9e6d4f3, none of the six promises was broken.**
Their 341 failovers at the slowest covered link took at most 1.97 s, where the release missed the 3 s in three of 26.

**It is not a clean sheet.** One run on af0f946 failed this check's own limit on the rate, as the release does (finding 38, open). Earlier commits missed promise 4 in five runs (33, 34, 36, 37).
Those misses did not recur after their fixes, but the last two were rare, so they are not shown to be impossible. A near miss on starved cores is unchanged (35).
[Separate machines](independent-check-8-machines.md) have their own report.

## What is promised, and how it was checked

| Promise | Check |
|---|---|
| 1. An answer is in three logs, and survives power cuts and the loss of two replicas | Logs are read after power cuts. Every order and its payload is read back |
| 2. Operations are linearizable, and no seat is sold twice | Porcupine on each event's history, without positions. Then a replay by position, and state digests |
| 3. An ID takes effect once, and a retry gets the original | Retries through other clients and gateways, contested IDs, altered content |
| 4. Answers resume in 3 s with a majority. A minority is silent | Gaps between answers. Calls made to a minority |
| The 3 s hold on links down to 20 Mbit/s and a twelfth of the load, with queues of 3 s, also after a power cut of all | The rounds at the edge, below |
| They hold on paths of up to 250 ms each way, or with syncs of up to 300 ms, and wait for no snapshot | paths, far, lag, slow, storm |
| 5. No stall of 2 s from an earlier term | The replicas' counter, and a tap on a follower's link |
| 6. A bad disk does not vote | Lone witnesses with empty, old and damaged disks |
| A deaf, dead or slow follower causes no collapse. One-way and partial partitions are survived | stutter, peers, outage |
| Replicas are upgraded one at a time, and earlier clients ignore new messages | opsup, oldclients and versions, from 2214a8f |
| The rules of `inventory.md`, streams, groups, clocks, full disks, backups, `vouch`, the replier's 250 ms, overload and bounds | As in the seventh check, but for the plans under "Not checked" |

## Method

One machine, a network namespace for each process, and four runs at once on 14 cores, beside other work. The load average was about 25 to 110.
Porcupine and the harness are kept outside the repository. Each plan's limits were fixed before its first run. Every run has the benchmark's load and its
own check, and a recorder whose doctored records must be caught. The seed picks the copies, the MTU and the log's size. It fixes the faults, not their timing.
No run was void, and no plan and seed ran twice on one commit.

Earlier plans are unchanged, except that upgrades and old clients start from 2214a8f. The new ones are held to the 3 s, the 2 s and every check of the answers.
While the leader and two followers are undisturbed, stutter, peers and versions must also keep half of their rate. The load is 27,000 requests/s unless stated.

| Plan | Faults |
|---|---|
| brink | 26 rounds of edge's two worst. Two followers fall to 20 Mbit/s with a 3 s queue. Up to 4 s later, the leader and another die (15), or the power goes and three return with one or both of them (11) |
| brinkcut, brinkbusy | 24 of those power cuts. 15 rounds of both kinds, with all five replicas and two busy loops on two cores |
| brinkmore | Three to five replicas behind such links, and one or two die |
| dark | Links of 20 or 30 Mbit/s, and the power stays off for 2 to 9 s |
| stutter | One to five replicas keep pausing for 50 to 500 ms, also beside slow links. Then one or two die |
| peers | 17 one-way and partial cuts between replicas, steady or flapping, such as a follower that takes three healthy ones for stalled. Then one or two die |
| versions | Two replicas and half the load are of 2214a8f. Faults of stutter, peers, shut, link and blackout |
| paths | At 10,000 a second, paths to two, four or five replicas are long, rise, fall or jump, up to 240 ms each way. One or two die, the power goes, or two return from a pause |
| starved | At 30,000 a second with a 64 MiB log, five replicas share two cores with four busy loops. Deaths, a power cut, a lost disk and a rolling restart |
| outage | At 20,000 a second. After 1.5 to 6 s without answers, clients do not hear up to four of the replicas that are back |

## The edge

Each round's longest gap between answers, in seconds, from every run of edge, twodie and the brink plans. The last six columns count rounds.

| Commit | Fault | Rounds | Median | 90% | Worst | To 1 | To 1.5 | To 2 | To 2.5 | To 3 | Over 3 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 2214a8f | Power cut | 11 | 1.41 | 2.04 | 3.59 | 0 | 6 | 3 | 1 | 0 | 1 |
| 2214a8f | Two die | 15 | 1.68 | 3.57 | 3.80 | 0 | 4 | 5 | 3 | 1 | 2 |
| 3e3c101 | Power cut | 45 | 1.00 | 1.58 | 3.00 | 22 | 18 | 1 | 3 | 0 | 1 |
| 3e3c101 | Two die | 70 | 1.13 | 1.73 | 2.14 | 25 | 28 | 16 | 1 | 0 | 0 |
| 3e3c101 | 3 to 5 slow links | 18 | 0.27 | 1.21 | 1.31 | 16 | 2 | 0 | 0 | 0 | 0 |
| 3e3c101 | Power cut, crowded cores | 6 | 0.86 | 2.44 | 2.44 | 4 | 1 | 0 | 1 | 0 | 0 |
| 3e3c101 | Two die, crowded cores | 9 | 0.38 | 1.07 | 1.07 | 8 | 1 | 0 | 0 | 0 | 0 |
| 3cb80b7 | Power cut | 70 | 1.27 | 1.69 | 2.01 | 20 | 35 | 14 | 1 | 0 | 0 |
| 3cb80b7 | Two die | 30 | 1.02 | 1.44 | 1.54 | 15 | 13 | 2 | 0 | 0 | 0 |
| 74366bf | Power cut | 58 | 0.91 | 1.45 | 1.95 | 36 | 18 | 4 | 0 | 0 | 0 |
| 74366bf | Two die | 55 | 0.97 | 1.36 | 3.01 | 28 | 26 | 0 | 0 | 0 | 1 |
| af0f946 | Power cut | 163 | 1.00 | 1.44 | 1.90 | 81 | 68 | 14 | 0 | 0 | 0 |
| af0f946 | Two die | 100 | 1.06 | 1.36 | 1.97 | 44 | 50 | 6 | 0 | 0 | 0 |
| 9e6d4f3 | Power cut | 47 | 0.93 | 1.27 | 1.59 | 31 | 14 | 2 | 0 | 0 | 0 |
| 9e6d4f3 | Two die | 31 | 0.96 | 1.22 | 1.43 | 17 | 14 | 0 | 0 | 0 | 0 |

On af0f946 and 9e6d4f3 together, the median of 341 rounds was 0.99 s, 90% took at most 1.37 s, and 99% at most 1.86 s. The two differ in one message to clients.
`edge 640` and `twodie 644` pass as they were on 3e3c101, 74366bf and af0f946, and `edge 640` on 9e6d4f3.

No miss in 341 rounds puts the rate of misses under about 1%, with 95% confidence. That is the rate that the seventh check saw, and the three commits before had two misses in 361.
So the count alone does not show that findings 31 and 32 are closed. The shorter tail is the better evidence: no round passed 2 s, against 8 of the release's 26.
Both late misses came at load averages of 75 and 87. The last 341 rounds ran at a median near 53, and at most 87. Eight of them began at under half the rate, or before it was known.
The control is a single run, with a seed that had already failed on 3e3c101.

## Runs

Times are seconds. "Silence" is the longest gap between answers with a majority, and figures in brackets are outside the promise. Runs of 2214a8f are controls.

| Commit | Plan, seed | Histories | Silence | Stall | Verdict, findings |
|---|---|---|---|---|---|
| 2214a8f | paths 803 | 487 | **5.60** | 0.68 | **Fail: 33** |
| 2214a8f | brink 811 | 872 | **3.80** | 0.49 | **Fail: 31, 32** |
| 2214a8f | versions 901 | 313 | 0.36 | 0.41 | **Fail: 38** |
| 3e3c101 | twodie 644 | 358 | 1.62 | 0.39 | Pass |
| 3e3c101 | replier 710 | 798 | 0.05 | 0.14 | Pass |
| 3e3c101 | edge 640 | 340 | 1.38 | 0.30 | Pass |
| 3e3c101 | shut 604 | 417 | 1.35 | 0.07 | Pass |
| 3e3c101 | stutter 801 | 732 | 1.79 | 0.26 | Pass |
| 3e3c101 | peers 802 | 1,063 | 0.37 | 0.40 | Pass |
| 3e3c101 | brink 810 | 773 | 1.78 | 0.30 | Pass |
| 3e3c101 | paths 803 | 446 | **5.42** | 0.79 | **Fail: 33** |
| 3e3c101 | starved 806 | 1,201 | 3.00 | 0.19 | Pass, barely: 35 |
| 3e3c101 | versions 805 | 645 | **4.71** | 0.39 | **Fail: 34** |
| 3e3c101 | brinkbusy 830 | 570 | 2.44 | 0.15 | Pass |
| 3e3c101 | brinkmore 840 | 417 | 1.31 | 0.41 | Pass |
| 3e3c101 | brink 811 | 923 | **3.00** | 0.52 | **Fail: 36** |
| 3e3c101 | dark 805 | 258 | **3.55** | 0.36 | **Fail: 34** |
| 3e3c101 | brink 814 | 730 | 2.14 | 0.39 | Pass |
| 3e3c101 | brink 815 | 764 | 1.60 | 0.30 | Pass |
| 3e3c101 | starved 807 | 1,126 | 0.71 | 0.24 | Pass |
| 3cb80b7 | brink 812 | 855 | 1.74 | 0.59 | Pass |
| 3cb80b7 | oldclients 625 | 619 | 0.72 (0.31) | 0.19 | Pass |
| 3cb80b7 | lag 603 | 413 | 1.36 | 0.51 | Pass |
| 3cb80b7 | far 616 | 259 | 2.06 | 0.09 | Pass |
| 3cb80b7 | sources 607 | 440 | 1.26 | 0.22 | Pass |
| 3cb80b7 | brinkcut 850 | 622 | 2.01 | 0.40 | Pass |
| 3cb80b7 | brink 819 | 761 | 1.72 | 0.35 | Pass |
| 3cb80b7 | link 436 | 671 | 0.99 | 0.41 | Pass |
| 3cb80b7 | slowboth 706 | 150 | 1.91 | 0.04 | Pass |
| 3cb80b7 | overload 711 | 1,039 | 0.40 | 0.14 | Pass |
| 3cb80b7 | brinkcut 853 | 715 | 1.88 | 0.53 | Pass |
| 3cb80b7 | bounds 709 | 570 | 0.91 (1.30) | 0.36 | Pass |
| 3cb80b7 | opsup 726 | 339 | 0.73 | 0.18 | Pass |
| 74366bf | paths 803 | 480 | 2.42 | 0.68 | Pass |
| 74366bf | dark 805 | 248 | 2.62 | 0.43 | Pass |
| 74366bf | brink 811 | 1,017 | **3.01** | 0.30 | **Fail: 37** |
| 74366bf | versions 805 | 591 | 1.20 | 0.41 | Pass |
| 74366bf | outage 824 | 456 | 0.99 | 0.34 | Pass |
| 74366bf | far 616 | 240 | 1.73 | 0.24 | Pass |
| 74366bf | lag 603 | 409 | 1.38 | 1.14 | Pass |
| 74366bf | edge 640 | 342 | 1.13 | 0.61 | Pass |
| 74366bf | brinkcut 853 | 616 | 1.95 | 0.38 | Pass |
| 74366bf | paths 804 | 505 | 2.39 | 1.16 | Pass |
| 74366bf | dark 808 | 252 | 2.48 | 0.24 | Pass |
| 74366bf | twodie 644 | 399 | 1.39 | 0.51 | Pass |
| 74366bf | mix 639 | 940 | 0.66 | 0.40 | Pass |
| 74366bf | peers 822 | 1,000 | 0.35 | 0.40 | Pass |
| 74366bf | storm 411 | 1,656 | 0.72 | 0.41 | Pass |
| 74366bf | brink 810 | 798 | 1.49 | 0.33 | Pass |
| 74366bf | slow 406 | 474 | 1.79 (7.04) | 0.02 | Pass |
| 74366bf | ops 707 | 826 | 1.03 | 0.40 | Pass |
| 74366bf | brink 813 | 623 | 1.29 | 0.24 | Pass |
| 74366bf | stutter 823 | 697 | 1.23 | 0.35 | Pass |
| 74366bf | disks 622 | 562 | 1.31 | 0.39 | Pass |
| af0f946 | brink 811 | 961 | 1.96 | 0.46 | Pass |
| af0f946 | paths 803 | 486 | 2.34 | 0.51 | Pass |
| af0f946 | brinkcut 853 | 546 | 1.80 | 0.47 | Pass |
| af0f946 | mix 639 | 986 | 0.68 | 0.40 | Pass |
| af0f946 | brink 810 | 796 | 1.54 | 0.39 | Pass |
| af0f946 | dark 805 | 248 | 2.41 | 0.38 | Pass |
| af0f946 | edge 640 | 382 | 1.41 | 0.58 | Pass |
| af0f946 | outage 824 | 536 | 0.46 | 0.38 | Pass |
| af0f946 | brink 814 | 873 | 1.86 | 0.38 | Pass |
| af0f946 | storm 411 | 1,493 | 1.11 | 0.40 | Pass |
| af0f946 | peers 822 | 982 | 0.34 | 0.40 | Pass |
| af0f946 | brinkcut 856 | 642 | 1.45 | 0.29 | Pass |
| af0f946 | versions 805 | 486 | 2.27 | 0.44 | **Fail: 38** |
| af0f946 | twodie 644 | 353 | 1.49 | 0.24 | Pass |
| af0f946 | brink 817 | 952 | 1.97 | 0.35 | Pass |
| af0f946 | disks 622 | 499 | 1.48 | 0.20 | Pass |
| af0f946 | backup 703 | 313 | 0.34 | 0.14 | Pass |
| af0f946 | brinkcut 859 | 564 | 1.90 | 0.25 | Pass |
| af0f946 | versions 901 | 313 | 0.26 | 0.41 | Pass |
| af0f946 | brink 813 | 666 | 1.86 | 0.34 | Pass |
| af0f946 | brink 815 | 750 | 1.36 | 0.40 | Pass |
| af0f946 | brinkcut 851 | 498 | 1.37 | 0.18 | Pass |
| 9e6d4f3 | storm 411 | 1,813 | 1.71 | 0.40 | Pass |
| 9e6d4f3 | brink 816 | 762 | 1.34 | 0.29 | Pass |
| 9e6d4f3 | mix 639 | 831 | 0.65 | 0.41 | Pass |
| 9e6d4f3 | peers 822 | 945 | 0.45 | 0.40 | Pass |
| 9e6d4f3 | brink 818 | 674 | 1.43 | 0.34 | Pass |
| 9e6d4f3 | vouchall 714 | 193 | 0.74 | 0.12 | Pass |
| 9e6d4f3 | opsup 726 | 407 | 0.41 | 0.15 | Pass |
| 9e6d4f3 | brinkcut 852 | 569 | 1.59 | 0.37 | Pass |
| 9e6d4f3 | grow 722 | 228 | 0.68 | 0.02 | Pass |
| 9e6d4f3 | low 623 | 38 | 0.71 | 0.00 | Pass |
| 9e6d4f3 | boundsbig 721 | 479 | 1.05 | 0.19 | Pass |
| 9e6d4f3 | replier 710 | 938 | 0.04 | 0.08 | Pass |
| 9e6d4f3 | stale 605 | 834 | 0.75 | 0.40; wire 0.67 | Pass |
| 9e6d4f3 | edge 640 | 358 | 1.53 | 0.49 | Pass |
| 9e6d4f3 | twodie30 644 | 384 | 0.78 | 0.30 | Pass |
| 9e6d4f3 | clockstwo 712 | 290 | 0.27 | 0.05 | Pass |
| 9e6d4f3 | slowboth 706 | 138 | 2.01 | 0.04 | Pass |
| 9e6d4f3 | paths 804 | 580 | 2.46 | 0.49 | Pass |

## Findings

33. **Fixed in 74366bf. Promise 4 was missed when the majority needed two followers that were far away and behind.** With 240 ms each way to those two, and no slow link or disk, three rounds of 13 missed on 3e3c101:
    3.39 s when two replicas died, 3.76 s when the two woke as the leader died, and 5.42 s after a power cut. That one ended only because the delay was removed. A leader was elected in time, but the followers fetched about 15 entries in 3 s.
    The release misses too, by up to 5.60 s. Four later runs took at most 2.46 s.
34. **Fixed in 74366bf. Promise 4 was missed after a power cut of over 5 s, with two slow links.** Once their first calls timed out, clients sent new bodies to replicas that were down, and filled the queues.
    The restarted majority was silent for 4.71 s with mixed versions at 30 Mbit/s, and for 3.55 s on 3e3c101 alone at 20 Mbit/s. Later runs of the same plans took at most 2.27 and 2.62 s. The fix is in the client, so the release's clients can still cause it.
35. **Open, a near miss with no leader's failure. A full log can still wait seconds for a checkpoint on starved cores.** In starved 806 on 3e3c101, all logs stood still during a rolling restart until the leader's checkpoint ended.
    The silence was just under 3 s, and two others lasted 2.32 and 2.53 s. Other runs used those cores too. With another seed, the longest was 0.71 s. The manual now gives this case.
36. **Not seen since af0f946. Finding 31 recurred on 3e3c101, by 3 ms.** Two links slowed half a second before a power cut of all. One follower then had 2.4 s of queue to take in before the election, which is about 200 ms of the load.
    The load average was 87. The changes for 37 apply to it too, but its cause was not shown.
37. **Not seen since af0f946. Finding 32 recurred on 74366bf.** Two links slowed 0.4 s before the leader and another replica died. One follower's 3 s queue was full by then, with about 250 ms of the load.
    It followed the dead leader's queued messages until they ended. Answers stopped for 3.01 s, and a leader was elected after 3.33 s. The load average was 75. The run's other 25 rounds took at most 1.51 s.
    In af0f946 a shut door reports its queue, and the leader's door overrules no other. The manual now calls the 3 s at this edge a measured result, not a bound.
38. **Open, and no regression. Two followers that keep falling mute can cost two thirds of the rate.** In versions 805 on af0f946, their peers missed them for 60 to 400 ms at a time, and the other three were undisturbed.
    Answers fell from 24,000 to 9,000 a second, for old and new clients alike. The limit was half. There was no long silence, and none of the six promises covers the rate. The load average was 81, and a read-back was running.
    versions 901 has that round alone, six times, to look for the cause. The release fell from 27,000 to 9,000 once, and af0f946's mix to no less than 19,000. The cause was not found.

## Changes to existing tests since 2214a8f

| Change | As strict? | Evidence |
|---|---|---|
| `FullQueues`' fixture moves to `Failover`, and gains a busy mode and a load parameter | Yes | The default load, the draws, the seeds and the 3 s are the same. When not busy, `pass` only waits. Distances are reset after the assertion |
| `FullQueues.TwoBehindTheWorstMakeTheMajorityWhenTwoDie` uses a helper | Yes | The same link, queue and wait |
| `SaverTest.AClientsPagesAreWrittenInKeyOrder` picks pages by their table | Yes | It took the last five writes for the pages. It now requires exactly five pages, in order |
| The simulated network gains distances | Yes | They are zero unless a test sets them, and draw no random number |
| `Batching`'s fixture can name a leader. `Doors.AReplicasOwnWord` passes a queue | Yes | The fixture names none by default, as before. The second keeps its assertions and gains one |
| Every other change. `.ci` has none | Yes | It only adds tests or seeds |

## Not checked

- ec63c5b, which only widens a loop counter: no run was made on it.
- On 9e6d4f3, every plan that the table does not list for it. These last ran before af0f946: bounds, brinkbusy, brinkmore, far, lag, link, oldclients, ops, overload, shut, slow, sources, starved and stutter.
- Since the release: blackout, busy, clocks, clocksfew, crawl, full, groups, hollow, hollowcap, hollowops, mixed, narrow, opsstorm, outlet, upgrade, vouch and vouchmid.
- On any commit: rates and latencies, TLS, the command line's sale commands, CSV imports, events of full size, and `cursor_too_old`. Wrong clocks on clients. Damaged backups.
  The 1% bound on extra traffic when a replier fails. Hollow replicas' limit on memory at its default size, and archived events' disk space.
- An idle machine. Power cuts are kills that drop unsynced writes, not real ones. The simulator and the repository's own tests were not run: their changes were only read.
