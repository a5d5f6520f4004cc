# The eighth independent check

Done by a model that wrote none of the code. It covers what changed since the release at 2214a8f, and above all the two misses that
[the seventh check](independent-check-7.md) left open.

**This is a first version, and runs go on. No answer was wrong, lost or repeated. Promise 4 is still missed at the slowest link that it covers, though more rarely:
once so far on 74366bf, by 0.01 s (finding 37).** Two other ways to miss it were found, and did not recur after their fixes (33, 34).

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
| The rules of `inventory.md`, streams, groups, clocks, full disks, backups, `vouch`, the replier's 250 ms, overload and bounds | As in the seventh check |

## Method

One machine, a network namespace for each process, and four runs at once on 14 cores, beside other work. The load average was about 25 to 90.
Porcupine and the harness are kept outside the repository. Each plan's limits were fixed before its first run. Every run has the benchmark's load and its
own check, and a recorder whose doctored records must be caught. The seed picks the copies, the MTU and the log's size. It fixes the faults, not their timing.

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
| 74366bf | Power cut | 36 | 0.99 | 1.51 | 1.95 | 19 | 13 | 4 | 0 | 0 | 0 |
| 74366bf | Two die | 25 | 1.11 | 1.46 | 3.01 | 9 | 15 | 0 | 0 | 0 | 1 |

Both of the seventh check's runs now pass: `edge 640` and `twodie 644`.

## Runs

Times are seconds. "Silence" is the longest gap between answers with a majority, and figures in brackets are outside the promise. Runs of 2214a8f are controls.

| Commit | Plan, seed | Histories | Silence | Stall | Verdict, findings |
|---|---|---|---|---|---|
| 2214a8f | paths 803 | 487 | **5.60** | 0.68 | **Fail: 33** |
| 2214a8f | brink 811 | 872 | **3.80** | 0.49 | **Fail: 31, 32** |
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

## Findings

33. **Fixed in 74366bf. Promise 4 was missed when the majority needed two followers that were far away and behind.** With 240 ms each way to those two, and no slow link or disk, three rounds of 13 missed on 3e3c101:
    3.39 s when two replicas died, 3.76 s when the two woke as the leader died, and 5.42 s after a power cut. That one ended only because the delay was removed. A leader was elected in time, but the followers fetched about ten entries in 3 s.
    The release misses too, by up to 5.60 s. The same plan now takes at most 2.42 s.
34. **Fixed in 74366bf. Promise 4 was missed after a power cut of over 5 s, with two slow links.** Once their first calls timed out, clients sent new bodies to replicas that were down, and filled the queues.
    The restarted majority was silent for 4.71 s with mixed versions at 30 Mbit/s, and for 3.55 s on 3e3c101 alone at 20 Mbit/s. The same plans now take at most 1.20 and 2.62 s. The fix is in the client, so the release's clients can still cause it.
35. **Open, a near miss with no leader's failure. A full log can still wait seconds for a checkpoint on starved cores.** In starved 806 on 3e3c101, all logs stood still during a rolling restart until the leader's checkpoint ended.
    The silence was just under 3 s, and two others lasted 2.32 and 2.53 s. Other runs used those cores too. With another seed, the longest was 0.71 s.
36. **Open: finding 31 recurred on 3e3c101, by 3 ms.** Two links slowed half a second before a power cut of all. One follower then had 2.4 s of queue to take in before the election, which is about 200 ms of the load.
    The load average was 87. A later change skips two of three lagging followers instead of none, but that is not shown to be the cause.
37. **Open: finding 32 recurred on 74366bf.** Two links slowed 0.4 s before the leader and another replica died. One follower's 3 s queue was full by then, with about 250 ms of the load.
    It followed the dead leader's queued messages until they ended. Answers stopped for 3.01 s, and a leader was elected after 3.33 s. The load average was 75. The run's other 25 rounds took at most 1.51 s.

## Changes to existing tests since 2214a8f

| Change | As strict? | Evidence |
|---|---|---|
| `FullQueues`' fixture moves to `Failover`, and gains a busy mode and a load parameter | Yes | The default load, the draws, the seeds and the 3 s are the same. When not busy, `pass` only waits. Distances are reset after the assertion |
| `FullQueues.TwoBehindTheWorstMakeTheMajorityWhenTwoDie` uses a helper | Yes | The same link, queue and wait |
| `SaverTest.AClientsPagesAreWrittenInKeyOrder` picks pages by their table | Yes | It took the last five writes for the pages. It now requires exactly five pages, in order |
| The simulated network gains distances | Yes | They are zero unless a test sets them, and draw no random number |
| Every other change. `.ci` has none | Yes | It only adds tests or seeds |

## Not checked

- On 74366bf, every plan that the table does not list for it.
- On any commit: rates and latencies, TLS, the command line's sale commands, CSV imports, events of full size, and `cursor_too_old`. Wrong clocks on clients. Damaged backups.
  The 1% bound on extra traffic when a replier fails. Hollow replicas' limit on memory at its default size, and archived events' disk space.
- Separate machines, and an idle one. Power cuts are kills that drop unsynced writes, not real ones. The simulator and the repository's own tests were not run: their changes were only read.
