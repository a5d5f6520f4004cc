# Holds aged while a majority's disks hung

An outside tester (a model) found it in 0.3.0.

**How it showed.** With a read every 2 s, a hang of 30 s ended a hold of 20 s (the script `record-1`). With no request, a hang of 10 s cost a hold all 10 (`clock-2`).

**Cause.** Only entries that tell the time stopped when nothing committed. Requests were still ordered, and filled the gap. And the 5 s before the leader stopped were added to the 5 s that a gap needs.

**Fix.** One rule covers all entries. A leader orders nothing once entries have waited without any commit for 0.8 s and twice the last commit's time. If the wait reaches 4.1 s, which is 5 s from the entry before, it flags the next entry, however short that entry's own gap. The flag means the same in every format, so this acts at once.

| Option | Verdict |
|---|---|
| Go on ordering, with the last time | No. A closed sale would sell |
| Flag every entry of a stall | No. Each adds a change to every feed with live holds, and a slow sync would count as an outage |
| Tell the time only after each commit | No. Requests would still fill the gap |

The cost is that requests wait in the pool during a stall, and not in the log. The entries of its first 1 to 2 s still count, since the leader cannot know yet. When syncs begin to take 2 s, the first two commits come 6 s apart. Those are now outages, so `PassesInAGroupWhoseCommitsTakeSeconds` measures them and allows just that time.

A group that commits while no client can reach it still ages its holds. It sees the same as when its clients are idle, and then holds must end, or abandoned seats would never come back. Clients owe it no sign of life: the command line exits after a hold.

**Test.** `sim.Seeds/HoldTime.StandsStillInAHangOfAnyLengthWhateverIsAskedMeanwhile` and `PassesInAShortHang`. `PassesWhileNoClientCanReachAGroupThatCommits` shows what is left.
