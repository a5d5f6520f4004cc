# A stall of all replicas shed half of the calls that waited (partly open)

Found by an outside tester (a model), as `history-known-a-a-stall-sheds-the-calls-of-thin-clients`.

**How it showed.** After all five had been stopped for 3.5 s, half of the calls of that time ended with `kShed`, nearly always with thousands of clients and sometimes with 16.

**Cause.** In the simulator the same leader carried on. It measured a stall by the commit and by what was applied. But either nothing was under way, or it was done at once on waking, or the time passed for a queue. So the backlog had no excuse.

**Fix.** `Paths::recent_silence` says for how long no quorum was heard, which a pause of the replica itself shows too. That is an excuse like any other stall, for the same leader or a new one. An overload that follows such a stall is told later, as after a failover.

**Still open.** The simulator now sheds none of 13,000 that it did, but the script still showed the bug in three runs of four, with 8 to 58% shed, at load averages of 39 to 70. In the traced runs a new leader gave the whole excuse, a limit of 5 s. But the one process with all 4,000 clients took 5 s more to work off its backlog, by when the excuse had faded, and a short queue then shed the rest. Why it takes that long was not found. A client that excused its own outage for as long again was tried, shed 25% in one run of two, and was taken out.

**Test.** `channel.KnownIssues.AClientThatComesBackLateFromAStallShedsWhatWaited` asserts what is open. For the fix: `sim.Seeds/WithRoom.AStallOf*`.
