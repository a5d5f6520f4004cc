# A spare that 0.2.0 restored gave out a lost cursor

**Problem.** 0.2.0 restores a backup that has live holds, and this release is the first to start it. A viewer who followed the lost cluster one change past the backup
finds that cursor valid, and keeps a wrong map. No release had it.

**Cause.** This release's leader marks the gap since the backup as `stepped`. In format 3 such an entry writes `returned` to the feed before the numbers leap.
This release's `restore` [leaps beforehand](../holds-stand-still.md), and 0.2.0's does not.

| Option | Verdict |
|---|---|
| Leap before the gap, or when the state is loaded | No. A replica of 0.2.0 in the same spare would get another state |
| First log an entry 1 ms after the backup | No. Two restores of one backup would leap to the same cursor |
| Refuse to start | No. A spare is started when the cluster has been lost |
| The leader leaves that one gap unmarked | **Chosen.** It is the entry that 0.2.0 would have logged |

So such a spare ends the backup's old holds, as 0.2.0's manual said when it was restored. A replica sees the case in the state itself: the restore is noted, and an event with live holds has not leapt.

**The first fix looked only at a start.** A replica that began empty, got that state by a snapshot, and led before any entry had a later time still marked the gap.
It must first be admitted by a leader that cannot tell the time, as when two of the four clocks that it hears are wrong. An outside tester (a model) staged that on 0.3.0, with the script `upgrade-3`.
The host now looks at each state that it loads, by a start or an install, and `Recovery` no longer carries the answer.

**Tests.** `scenarios.previous_release.a_spare_that_it_restored_gives_out_no_lost_cursor`, and `server.FirstGap`.
