# Syncs of a second

**Problem.** With every sync at 0.8 to 1.5 s, the independent check saw leaders hand over and step down for no
gain, and up to 27 s of silence after a leader's kill (finding 17). A failover needs seven to nine syncs.

## Four causes

| Cause | Now |
|---|---|
| A leader stayed if any quorum had yet to sync *the entry after the commit*. A new leader's voters have synced that one, but it cannot commit before the no-op. So each winner stepped down after 2.5 s, and left the next a longer tail | It asks about the entry after the quorum's progress. A full log counts as waiting. A replica that nobody hears no longer counts as one that another leader could use |
| "The disk is stuck" compared the leader's lag with the last commit time, which at the start of a spell is a millisecond | It also counts how long the next commit has taken so far |
| "The log stays full" waited 500 ms, while every log fills in turn during a checkpoint of several syncs | Where a commit takes over five election timeouts, it waits three commit times |
| With three copies, a reply expired after 1 s, before its slowest keeper had synced, and the request went round again | Answers stay for twice the time that this replica's last entries took to sync, if that is longer |

The third rule is a step on purpose. By arithmetic, a wait in proportion to the commit time would add over 1 s
to the replacement of a leader whose checkpoint hangs among syncs of 300 ms, where the 3 s still apply.

## In the simulator

40 seeds each, 200 calls/s. Times are seconds: median, then maximum. A gap is between any two answers.

| Syncs, fault, copies | Longest gap, before | After | Longest wait, before | After | Seeds with a second election |
|---|---|---|---|---|---|
| 0.8 to 1.5 s, none, three | 2.4, 2.8 | 2.4, 2.8 | 7.5, 8.1 | 4.5, 5.5 | 0, then 0 |
| The same, leader killed | 7.8, 16.0 | 6.7, 8.5 | 12.5, 20.3 | 10.9, 12.1 | 12, then 0 |
| The same, five copies | 8.3, 22.6 | 7.9, 9.4 | 11.5, 25.4 | 11.0, 12.5 | 17, then 1 |
| 0.8 to 4 s, leader killed, three | Nothing answered in 25 s | 19.8, 26.2 | | 22.8, 27.9 | 40, then 9 |

A leader whose own disk hangs among syncs of 150 to 350 ms, at 1,500 calls/s, is replaced after 2.5 s and at most 2.86 s,
before and after. The time for one whose checkpoint hangs did not change either.

## Real processes

Syncs of 0.9 to 1.4 s, each replica its own, for 35 s at 8,000 requests/s and five copies. One run each, on six shared cores.

| Log, fault | Longest gap in replies, before | After | Terms used |
|---|---|---|---|
| 64 MiB, none | 4.6 s | 3.5 s | 0, then 0 |
| 64 MiB, leader killed | Over 30 s, to the spell's end | 8.3 s | 6, then 1 |
| 1 GiB, leader killed | Over 31 s, to the spell's end | 6.8 s | 6, then 1 |

## What went wrong, and what is left

- My first scripts also slowed the simulator's `state` pace, to model checkpoints. Calls then never ended, presumably because late answers
  share that pace. Only the script about full logs slows it now.
- On the old code the failover script fails on 16 of 60 seeds, but on none of the first ten. Four of the 16 are pinned.
- A candidate can still be overtaken before it has won. Others wait at most four election timeouts after their own
  vote is synced. A longer wait would also delay the replacement of a candidate whose disk hangs, so it stayed.
- By the code, each segment of the log costs a sync of its own. A 64 MiB log then takes at most 4 MiB a sync, less than the
  check's load. That would explain its elections of 8 s. The simulator does not model it.
