# The seventh independent check

Done by a model that wrote none of the code. It covers the release at fa29036 and what changed since, and above all what
[the sixth check](independent-check-6.md) left out.

**No answer was wrong, lost or repeated in any run that could be judged. On the last code that was run, b49cdc0, promise 4 was missed once, by 0.46 s, at the slowest link that it covers (finding 32).
A like miss on 1153fa8 was eased (31).** The code changed six times in the last hour, so most plans last ran on an earlier commit.
[Separate machines](independent-check-7-machines.md) have their own report.

## What is promised, and how it was checked

| Promise | Check |
|---|---|
| 1. An answer is in three logs, and survives power cuts and the loss of two replicas | Logs are read after power cuts. Every order and its payload is read back |
| 2. Operations are linearizable, and no seat is sold twice | Porcupine on each event's history, without positions. Then a replay by position, and state digests |
| 3. An ID takes effect once, and a retry gets the original | Retries through other clients and gateways, contested IDs, altered content |
| 4. Answers resume in 3 s with a majority. A minority is silent | Gaps between answers, for each group. Calls made to a minority |
| 5. No stall of 2 s from an earlier term | The replicas' counter, and a tap on a follower's link |
| 6. A bad disk does not vote | Lone witnesses with empty, old and damaged disks |
| Every rule of `inventory.md`: standing places, blocks, pauses, partial releases and refunds, exports, the feed, archiving | A new model of all 20 commands on an event, written from that page |
| The gateway's stream gives each change once and in order, across gateways | It is resumed at random, and compared with the feed |
| A name gives one event in one group. A group that is down stops only its own sales | Two operators race for each name, with other groups and manifests |
| One wrong clock neither expires holds nor stops time | Log time stays within 0.25 s ahead of the true time and 1 s behind |
| A full disk stops a replica with exit code 1, and it goes on once it has room | Real ext4 volumes are filled |
| A backup has all that was confirmed before it began | Each is restored. Old IDs give their results, and feeds are prefixes of the true ones |
| `vouch` brings back a majority that was moved or lost its marks | Silence before it, the 3 s after it, and nothing lost |
| Others answer for a failed replier in 250 ms | A call every 2 ms around each fault, with a queue bound of 16 |
| Overload sheds, and repeats nothing. Memory and logs are bounded, also with hollow replicas | At most 2.5 GiB a replica. Logs within the manual's sums |

## Method

One machine, a network namespace for each process, and four runs at once on 14 cores, beside other work. The load average was about 5 to 80.
Porcupine and the harness are kept outside the repository. Each plan's limits were fixed before its first run. Every run has the benchmark's load and its
own check, and a recorder whose doctored records must be caught. The seed picks the copies, the MTU and the log's size.

Porcupine gets log times only for events whose holds expire. A write whose answer an archive deleted may have had any result.
The sixth check's plans are unchanged, except that upgrades start from fa29036. These are new, at 20,000 requests/s:

| Plan | Faults |
|---|---|
| ops, opsstorm, opsup | The faults of mix and disks, of storm, and of upgrade, under the new recorder |
| clocks, clockstwo, clocksfew | One clock, or two, off by 5 s to 50 years, with deaths, power cuts, hand-overs and a lost disk |
| full | One to five disks fill up, also during a snapshot. Replicas are restarted while full |
| groups | Three groups. Power cuts of all, groups that are down, lone witnesses |
| grow | A group is added during a failover, while events are created for it, and its founding is cut short four times |
| backup | Two groups. The source or the leader fails, the power goes, or stale and rejoining replicas are in reach |
| vouch, vouchall | Three to five directories are moved or lose their marks, and are started up to three times before `vouch` |
| vouchmid | All marks are lost while one or two replicas rejoin |
| hollowops | Backups and `vouch` while two replicas are hollow |
| overload | 120,000 more a second, retried after 100 ms, against one core or links of 300 Mbit/s. Then kills, pauses, a power cut or a lost disk |
| replier | A follower is killed, paused or unheard by clients |
| bounds, boundsbig | At 40,000 a second, two followers are away for 60 s, or hollow for 70 s behind 10 to 60 Mbit/s. boundsbig has the default memory and log |
| slowboth | Syncs of 50 to 300 ms on all five, together with the faults of narrow, shut, blackout, sources and link |

## Runs

Times are seconds. "Silence" is the longest gap between answers with a majority, and figures in brackets are outside the promise.

| Commit | Plan, seed | Histories | Silence | Stall | Verdict, findings |
|---|---|---|---|---|---|
| fa29036 | smoke 700 | 137 | 0.31 | 0.04 | Pass, after checker fault A |
| fa29036 | clocks 701 | 558 | 0.42 | 0.14 | Pass, after checker fault B |
| fa29036 | vouch 704 | 18 | **166.31** | 0.14 | **Fail: 27** |
| fa29036 | full 702 | 306 | 0.34 | 0.09 | Pass, after checker fault B |
| fa29036 | backup 703 | 389 | 0.41 | 0.11 | Pass |
| fa29036 | groups 705 | 384 | 0.83 | 0.27 | Pass |
| fa29036 | slowboth 706 | 145 | 2.10 | 0.03 | Pass |
| fa29036 | ops 707 | 696 | 0.71 | 0.41 | Pass |
| fa29036 | vouch 713 | 36 | **165.45** | 0.06 | **Fail: 27** |
| fa29036 | bounds 709 | 560 | **4.69** (6.97) | 0.41 | **Fail: 28** |
| fa29036 | replier 710 | 869 | 0.04 | 0.19 | Pass |
| fa29036 | overload 711 | 888 | 1.36 | 0.12 | Pass |
| fa29036 | opsstorm 708 | 720 | 1.04 | 0.41 | Pass |
| fa29036 | clockstwo 712 | 179 | 0.78 | 0.05 | Pass |
| fa29036 | vouchall 714 | 156 | 0.42 | 0.40 | Pass |
| fa29036 | vouchmid 715 | 528 | 0.64 | 0.14 | Pass |
| fa29036 | hollowops 716 | 480 | 1.35 | 0.41 | Pass |
| fa29036 | boundsbig 721 | 452 | 1.99 | 0.27 | Pass |
| fa29036 | clocksfew 718 | 162 | 0.04 | 0.05 | **Fail: 29** |
| fa29036 | slowboth 717 | 132 | 1.29 | 0.06 | Pass |
| fa29036 | full 719 | 294 | 0.31 | 0.09 | Pass |
| fa29036 | groups 720 | 273 | 0.46 | 0.16 | Pass |
| fa29036 | grow 723 | 164 | 0.36 | 0.10 | Pass |
| fa29036 | grow 722 | 172 | 0.47 | 0.08 | Pass |
| fa29036 | backup 724 | 313 | 0.35 | 0.12 | Pass |
| fa29036 | clocks 725 | 669 | 0.39 | 0.12 | Pass |
| 9b1bbe6 | twodie 644 | 355 | 1.83 | 0.39 | Pass |
| 9b1bbe6 | bounds 709 | 499 | 1.07 (1.80) | 0.36 | Pass |
| 9b1bbe6 | shut 604 | 418 | 1.36 | 0.11 | Pass |
| 9b1bbe6 | vouch 704 | 281 | 1.12 | 0.19 | Pass |
| 9b1bbe6 | edge 640 | 300 | 1.76 | 0.52 | Pass |
| 9b1bbe6 | lag 603 | 390 | 1.27 | 1.31 | Pass |
| 9b1bbe6 | sources 607 | 401 | 1.95 | 0.12 | Pass |
| 9b1bbe6 | storm 411 | 1,416 | 1.85 | 0.44 | Pass |
| 9b1bbe6 | vouch 713 | 211 | 2.68 | 0.27 | Pass |
| 9b1bbe6 | vouchmid 715 | 594 | 1.59 | 0.41 | Pass |
| 9b1bbe6 | hollowops 716 | 426 | 0.88 | 0.40 | Pass |
| 9b1bbe6 | oldclients 625 | 583 | 0.28 (0.30) | 0.16 | Pass |
| 9b1bbe6 | opsup 726 | 359 | 0.38 | 0.09 | Pass |
| 9b1bbe6 | hollowcap 611 | 1,503 | 1.47 | 0.40 | Pass |
| 9b1bbe6 | link 436 | 554 | 1.63 | 0.40 | Pass |
| 9b1bbe6 | outlet 602 | 576 | 1.57 | 0.38 | Pass |
| 9b1bbe6 | overload 711 | 1,120 | 1.87 | 0.43 | Pass |
| 9b1bbe6 | slowboth 706 | 150 | **3.52** | 0.14 | Harness fault: 30 |
| 9b1bbe6 | blackout 609 | 392 | 0.50 | 0.11 | Pass |
| 9b1bbe6 | far 616 | 220 | 1.78 | 0.14 | Pass |
| 9b1bbe6 | busy 619 | 653 | 1.66 | 0.15 | Pass |
| 9b1bbe6 | stale 605 | 729 | 1.26 | 0.42; wire 1.10 | Pass |
| 9b1bbe6 | crawl 413 | 741 | 0.28 | 0.05 | Pass |
| 9b1bbe6 | narrow 601 | 550 | 1.43 | 0.40 | Pass |
| 9b1bbe6 | slow 406 | 358 | 1.79 (6.11) | 0.05 | Pass |
| 9b1bbe6 | mix 639 | 743 | 0.69 | 0.41 | Pass |
| 9b1bbe6 | disks 622 | 426 | 1.34 | 0.34 | Pass |
| 9b1bbe6 | replier 710 | 721 | 0.11 | 0.21 | Pass |
| 9b1bbe6 | clocks 701 | 593 | 0.33 | 0.08 | Pass |
| 9b1bbe6 | slowboth 706 | 143 | 2.32 | 0.14 | Pass |
| a533af3 | overload 733 | 1,393 | 1.07 | 0.55 | Pass |
| a533af3 | ops 707 | 746 | 2.88 | 0.42 | Pass |
| a533af3 | twodie 731 | 299 | 1.76 | 0.28 | Pass |
| a533af3 | edge 730 | 305 | 1.99 | 0.41 | Pass |
| a533af3 | opsstorm 708 | 665 | 1.21 | 0.41 | Pass |
| 35b8082 | twodie 644 | 312 | 1.84 | 0.28 | Pass |
| 35b8082 | vouch 704 | 298 | 1.09 | 0.40 | Pass |
| 35b8082 | bounds 709 | 531 | 1.10 (2.63) | 0.46 | Pass |
| 35b8082 | shut 604 | 414 | 1.27 | 0.10 | Pass |
| 35b8082 | edge 640 | 343 | 2.88 | 0.58 | Pass |
| 35b8082 | lag 603 | 413 | 1.49 | 1.17 | Pass |
| 35b8082 | sources 607 | 432 | 1.91 | 0.24 | Pass |
| 35b8082 | storm 411 | 1,560 | 1.01 | 0.40 | Pass |
| 35b8082 | hollowcap 611 | 1,479 | 2.66 | 0.40 | Pass |
| 35b8082 | full 702 | 336 | 2.40 | 0.09 | Pass |
| 35b8082 | groups 705 | 266 | 1.16 | 0.11 | Pass |
| 5b29c4a | far 616 | 225 | 1.61 | 0.06 | Pass |
| 5b29c4a | lag 603 | 398 | 1.16 | 1.12 | Pass |
| 5b29c4a | slow 406 | 486 | 1.72 (14.14) | 0.03 | Pass |
| 5b29c4a | slowboth 706 | 172 | 2.23 | 0.01 | Pass |
| 5b29c4a | storm 411 | 1,619 | 1.17 | 0.40 | Pass |
| 5b29c4a | twodie 644 | 434 | 2.10 | 0.32 | Pass |
| 5b29c4a | ops 707 | 749 | 0.83 | 0.40 | Pass |
| 5b29c4a | edge 640 | 314 | 1.95 | 0.67 | Pass |
| 5b29c4a | shut 604 | 440 | 1.45 | 0.25 | Pass |
| b993ca0 | hollowcap 611 | 1,483 | 1.44 | 0.41 | Pass |
| b993ca0 | hollow 620 | 1,544 | 1.49 | 0.40 | Pass |
| b993ca0 | storm 411 | 1,498 | 1.09 | 0.40 | Pass |
| b993ca0 | busy 619 | 595 | 1.43 | 0.08 | Pass |
| b993ca0 | twodie 644 | 360 | 1.90 | 0.34 | Pass |
| b993ca0 | blackout 609 | 461 | 2.22 | 0.10 | Pass |
| b993ca0 | hollowops 716 | 456 | 0.91 | 0.41 | Pass |
| b993ca0 | opsstorm 708 | 730 | 1.04 | 0.40 | Pass |
| b993ca0 | edge 640 | 336 | 1.89 | 0.55 | Pass |
| b993ca0 | shut 604 | 445 | 1.76 | 0.19 | Pass |
| b993ca0 | lag 603 | 405 | 1.27 | 1.26 | Pass |
| b993ca0 | sources 607 | 360 | 1.87 | 0.41 | Pass |
| b993ca0 | vouch 704 | 252 | 1.02 | 0.11 | Pass |
| b993ca0 | bounds 709 | 548 | 1.11 (1.78) | 0.38 | Pass |
| b993ca0 | overload 711 | 1,194 | 0.69 | 0.15 | Pass |
| b993ca0 | mix 639 | 690 | 0.63 | 0.41 | Pass |
| c4b9114 | mix 639 | 639 | 0.68 | 0.41 | Pass |
| 1153fa8 | twodie 644 | 357 | 1.99 | 0.28 | Pass |
| 1153fa8 | shut 604 | 403 | 1.81 | 0.28 | Pass |
| 1153fa8 | edge 640 | 344 | **3.20** | 0.44 | **Fail: 31** |
| 1153fa8 | blackout 609 | 409 | 0.88 | 0.10 | Pass |
| 1153fa8 | ops 707 | 730 | 1.77 | 0.40 | Pass |
| 1153fa8 | disks 622 | 540 | 1.18 | 0.13 | Pass |
| 1153fa8 | storm 411 | 1,429 | 0.82 | 0.40 | Pass |
| 1153fa8 | oldclients 625 | 541 | 0.39 (0.21) | 0.08 | Pass |
| 1153fa8 | upgrade 624 | 447 | 0.43 | 0.22 | Pass |
| 1153fa8 | vouch 704 | 246 | 0.89 | 0.25 | Pass |
| f0a2d7f | edge 640 | 296 | 1.98 | 0.54 | Pass |
| f0a2d7f | hollowcap 611 | 1,473 | 1.41 | 0.40 | Pass |
| f0a2d7f | hollow 620 | 1,421 | 1.42 | 0.40 | Pass |
| f0a2d7f | storm 411 | 1,535 | 1.19 | 0.40 | Pass |
| f0a2d7f | twodie 644 | 349 | 1.82 | 0.41 | Pass |
| b49cdc0 | storm 411 | 1,572 | 0.74 | 0.40 | Pass |
| b49cdc0 | edge 640 | 296 | **3.46** | 0.66 | **Fail: 32** |
| b49cdc0 | mix 639 | 824 | 0.69 | 0.45 | Pass |
| b49cdc0 | twodie 644 | 338 | 1.84 | 0.36 | Pass |
| b49cdc0 | replier 710 | 800 | 0.04 | 0.19 | Pass |
| b49cdc0 | ops 707 | 700 | 0.78 | 0.41 | Pass |
| b49cdc0 | edge 734 | 307 | 1.83 | 0.51 | Pass |
| b49cdc0 | blackout 609 | 417 | 0.66 | 0.06 | Pass |
| b49cdc0 | busy 619 | 771 | 1.48 | 0.10 | Pass |

a533af3 and 35b8082 build the same binary. On fa29036, the two vouch runs never answered again, so their records could not be settled or judged.

The new checker had two faults. Each was corrected, and the same records were checked again, with no new run.
A: it paired a gateway's time for an `id_reused` with the position of another try. B: Porcupine timed out on one history in each run, so the model now drops
an order as soon as it contradicts a read of the feed. Four launches stopped at a syntax error in the harness, before anything ran.

## Findings

27. **Fixed in 9b1bbe6. `vouch` did not bring a group back if one replica was intact.** Four moved replicas set their files aside and, with no leader, caught up from the fifth.
    `vouch` then took their new incarnations for the newest, exited with 0, and left them without votes. Nothing was answered again.
28. **Fixed in 9b1bbe6, in the client. A long spell with hollow replicas ended with no answers, though the log moved.** With a 64 MiB log and two hollow followers behind 30 Mbit/s, waits grew to
    the calls' 5 s timeout. The benchmark then had no answer for 33 s, and the recorder none for 4.69 s, while 1 MB/s was committed. The same plan now keeps over 1,000 answers a second there.
29. **The manual is corrected. It overstated what clocks may do.** It asked for "a majority of right clocks". With three of five right, time stood still when one of those was dead, and jumped an hour when two were.
    The behaviour is unchanged. One wrong clock, which is what the design promises, did no harm.
30. Withdrawn. slowboth 706 showed 3.52 s, but the harness woke two followers only once the killed leader's process had gone, and their metrics put that about 1.8 s late.
    Exits were timed from then on, and took up to 3.33 s. The harness now wakes or reconnects them straight after the signal, in every plan, with the same limits. The code's author
    checked that change. The manual now also says that its bounds on paths, syncs and links do not hold all at once. slowboth is still held to 3 s.
31. **Eased in f0a2d7f, not shown to be closed: promise 4 can still be missed at the stated bound of 20 Mbit/s, with a 3 s queue.** A follower's link slowed half a second before a power cut of all, and the three that returned
    included it. The election waited 1.5 s for what had been queued before the cut. The follower then took a foothold, and fetched its last 100 entries beside a snapshot. The first answer came after 3.20 s on 1153fa8.
    That round took 2.88 s on 35b8082, and under 2 s on three other commits: a seed fixes the faults, not the timing.
    f0a2d7f holds the snapshot back, and the round then took 1.65 and 0.81 s. The wait for a full queue is unchanged.
32. **Open: the sixth check's finding 25 is rarer, but not gone.** Four seconds after two followers' links fell to 20 Mbit/s, their 3 s queues were nearly full when the leader and another replica died.
    The election waited 2.5 s, and answers stopped for 3.46 s, on b49cdc0. twodie has twelve such rounds, and its runs all passed, in at most 2.10 s. So this was one round in about a hundred.

Two passes came close, with no slow link or disk, at a load average near 55. In vouch 713 on 9b1bbe6 (2.68 s), a restarted replica hardly ran for 2.2 s. In ops 707 on a533af3 (2.88 s),
two replicas woke and deposed each other twice while two others caught up. Neither cause was found.

## Changes to existing tests since fa29036

| Change | As strict? | Evidence |
|---|---|---|
| `Vouch.KeepsWhatALeaderHasSentSince` is replaced by five tests | Yes | It required the behaviour of finding 27. An unadmitted life's entries count towards no commit. The new tests keep its assertions for an admitted life, and add the other cases |
| `Transfers.ALeaderStaysWhileItsQuorumTakesInALongTail` drops footholds | Yes | Its seeds, limits and assertions are unchanged. The old form, run on 9b1bbe6, fails two seeds of three only because the commit comes too soon (1.27 s) to test anything |
| `BacklogTest` passes the time to `pop`. `Batching`'s fixture gains two settings | Yes | The assertions are the same, and the defaults behave as before |
| `Replier.ReachesItsPeersButNoClient` asserts that the replier was benched. The fullest status gains a field | Yes | Both are stricter |
| Two helpers gain a parameter or are shared (`share_of_b`, `CountingView`) | Yes | Their old users behave as before |
| The heap's test came and went with its change | Yes | The release had neither |
| Every other change. `.ci` has none | Yes | It only adds tests or seeds |

## Not checked

- 8a9f9c4, a later change to catch-up: no run was made on it.
- On b49cdc0, every plan that the table does not list for it. Since the release: backup (hollowops takes three), twodie30, vouchall, grow, boundsbig, clockstwo, clocksfew and low.
- On any commit: rates and latencies, TLS, the command line's sale commands, CSV imports, events of full size, and `cursor_too_old`. Wrong clocks on clients. Damaged backups.
  The 1% bound on extra traffic when a replier fails. Hollow replicas' limit on memory at its default size, and archived events' disk space.
- Power cuts are kills that drop unsynced writes, not real ones. The simulator and the repository's own tests were not run, but for the one named above.
  The simulator's seeds found four faults late in the round, one of them in promise 1, that these runs had not.
