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

## Two faults of that rule

**A needless flag.** In one record of real processes, an event's holds stood still for 2.3 s. The event was pinned, and nothing but this rule flags a gap under 5 s. The record itself was not replayed.
A short gap is right where it ends 5 s without a commit, since the leader goes on ordering for a while. But the rule also flagged a wait of 4.1 s in a busy group, whose last commit was no older than that. It now asks for 5 s since the last commit too.

**A missing one.** Two outside testers (models) changed the leader in a hang of 5.5 s, and the hold lost all of it (`record-1-new-leader-forgets-a-hang-and-holds-end` and `operator-3`). The watch had died with the term.
A new leader now measures its first gap from the last entry that it knows to be committed. That needs no memory of the hang, so it holds after a restart too.
If that gap is an outage, it orders for only 0.8 s without a commit. With 4.1 s under each leader, slow syncs and a failover had aged holds by 8 s.

That still gave [a second allowance](new-leader-gets-a-second-allowance.md) to a leader that came within the 5 s.

The simulator's oracle had believed every flag. It now demands the wait or the old commit behind a short one. `ClockSteps` allows a hold only the true time between the two entries around a step or an outage, to 100 ms, so an election alone gives it nothing.

## No rule can tell clients that are cut off from idle ones

Take two runs. In both, A holds a seat, nothing more arrives, and after the hold's time B asks for that seat. In the first A has walked away, and in the second A's packets were dropped. The group receives the same bytes at the same times.
It must give B the seat in the first run, so it does in the second.

| Option | Verdict |
|---|---|
| Age holds only while some client is heard | No. In a quiet sale abandoned seats would never come back |
| Have the holder's client send signs of life | No. Their absence looks the same in both runs, and the command line exits after a hold |
| Have gateways send signs of life, and stand still while none is heard | Not built. It would tell the runs apart where all gateways are cut off, since a gateway stays when A walks away. But it is a new message, and does nothing for other clients, or for a cut between the shop and its gateway |
| Let a late purchase say since when it has been trying | No. B may have the seat by then, and the feed has said `expired` |

**Test.** `sim.Seeds/HoldTime.StandsStillInAHangOfAnyLengthWhateverIsAskedMeanwhile`, `StandsStillInAHangThatANewLeaderEnds`, `PassesInAHangOfJustUnder5s` and `PassesInFullWhileNoCommitTakes5s`. `PassesWhileNoClientCanReachAGroupThatCommits` shows what is left.
