# A new leader got a second allowance, so holds aged by up to 9 s in an outage

An outside tester (a model) found it, with the script `record-1-new-leader-gets-a-second-allowance-and-holds-end-in-an-outage`. An earlier record had shown 5.3 s, and a developer (a model) reproduced it from that in the simulator.

**How it showed.** A leader died, the next one won 3.5 s later, and the disks then hung. A hold of 7 s expired, although nothing had committed.

**Cause.** The new leader compared its first entry's time with the last commit that it knew, once. If that was under 5 s, it began to count afresh, and ordered for 4.1 s more.
A leader that came after an outage stopped ordering at 0.8 s, but flagged the gap only if its first commit took over 4.1 s.

**Fix.** Until its own first commit, a leader counts from the inherited one. At 5 s it stops ordering, and flags the next entry. If the 5 s were over before it won, it does both after 0.8 s. The flag means the same in every format, so this acts at once.
A first version still lost 8.3 s on one seed. The leader had heard of an old commit from a peer, and had taken that for progress. Now only its own entries count.

**Cost.** If the 5 s end just after an election, calls wait for the leader's first commit before they are ordered.

## What is left

**Each further leader that commits nothing costs up to 0.8 s,** if its entries survive. Six of them aged a hold by 6.8 s.

| Option | Why not |
|---|---|
| After an outage, order nothing before the first commit | An idle group's last commit is old too, so most of its failovers would take one more commit |
| Flag every entry until the first commit | Each flag adds a change to every feed with live holds, just as the backlog is ordered |
| Give those entries the first one's time | A sale that has closed would sell |

**A commit that nobody recalls.** All replicas stop for 2.5 s, commit one entry, and stop for 2.5 s again before any has saved that commit. The logs are then the same as if it had never committed, which is an outage.
So the second gap is returned, and holds last that much longer. Two records showed gaps of 2.3 and 2.5 s amid restarts, which fit this, but their logs were not kept. Only a sync before each answer could tell the two apart.

**Tests.** `sim.Seeds/HoldTime.PassesForAtMost5sIfTheNextLeaderCannotCommit`, `PassesForUnder1sIfTheLeaderAfterAnOutageIsSlowToCommit` and `PassesInAShortSilenceUnderTwoLeaders`.
`StillPassesUnderEachFurtherLeaderThatCannotCommit` and `StillStandsStillInAShortGapAfterACommitThatNobodyRecalls` assert what is left.
