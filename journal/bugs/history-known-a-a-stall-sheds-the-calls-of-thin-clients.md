# A stall of all replicas shed half of the calls that waited

Found by an outside tester (a model), as `history-known-a-a-stall-sheds-the-calls-of-thin-clients`.

**How it showed.** After all five had been stopped for 3.5 s, half of the calls of that time ended with `kShed`, nearly always with thousands of clients and sometimes with 16.

**Cause.** In the simulator the same leader carried on. It measured a stall by the commit and by what was applied. But either nothing was under way, or it was done at once on waking, or the time passed for a queue. So the backlog had no excuse.

**Fix.** `Paths::recent_silence` says for how long no quorum was heard, which a pause of the replica itself shows too. That is an excuse like any other stall, for the same leader or a new one. An overload that follows such a stall is told later, as after a failover.

**Test.** `sim.Seeds/WithRoom.AStallOf*`.
