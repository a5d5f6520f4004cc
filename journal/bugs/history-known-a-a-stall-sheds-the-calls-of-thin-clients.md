# A stall of all replicas shed half of the calls that waited (partly open)

Found by an outside tester (a model), as `history-known-a-a-stall-sheds-the-calls-of-thin-clients`.

**How it showed.** After all five had been stopped for 3.5 s, half of the calls of that time ended with `kShed`, nearly always with thousands of clients and sometimes with 16.

**Cause.** In the simulator the same leader carried on. It measured a stall by the commit and by what was applied. But either nothing was under way, or it was done at once on waking, or the time passed for a queue. So the backlog had no excuse.

**Fix.** `Paths::recent_silence` says for how long no quorum was heard, which a pause of the replica itself shows too. That is an excuse like any other stall, for the same leader or a new one. An overload that follows such a stall is told later, as after a failover.

**The rest of it.** That left the script failing in three runs of four, at load averages of 39 to 70. A trace showed why. The one process with all 4,000 clients was short of a processor, and took 4 s to send its backlog. The group had no queue meanwhile, so its excuse faded at full speed. Then one wait of 8 ms called it full, with a limit of 188 ms, and calls that were 6 s old were shed. The simulator showed a plainer case: clients that were cut off for 3.5 s shed 11,000 calls of 21,000 on their return, since the group had seen no stall at all.

Only the client knows what it has missed. So `Backlog::excuse` keeps the same kind of excuse: a wait of over 0.5 s without a grant allows three times as long, which fades six times more slowly while a backlog is left. A client whose last grant told of an overload gets none. The simulator now sheds nothing.

**What failed.** An excuse that ended after as long again shed 25% in one run of two. One for any wait while the group was not full passed the script three times of three, but grew without end where a group was full only on and off: a gateway then shed nothing, and its calls waited ever longer.

**Still open.** As committed, the script failed three runs of three at a load average of 56, with 21 to 37% shed. Its client process again took 4 s to come back. The calls that were shed were made after the stall's first second. The likely cause, not traced: a thin client's excuse counts only from its first call that had to wait, and there is none if its last grant was a brief queue's. Counting from the lapse of the grant is the next thing to try.

**Cost.** A rush that begins in such an outage is refused later by that client.

**Test.** `sim.Seeds/WithRoom.AStallOf*` and `ClientsThatComeBackLate*`, and `channel.BacklogTest.AnOutageExcuses*`. `AThinClientThatComesBackLate*` asserts what is open.
