# A stall of all replicas shed half of the calls that waited (partly open)

Found by an outside tester (a model), as `history-known-a-a-stall-sheds-the-calls-of-thin-clients`.

**How it showed.** After all five had been stopped for 3.5 s, half of the calls of that time ended with `kShed`, nearly always with thousands of clients and sometimes with 16.

**Cause.** In the simulator the same leader carried on. It measured a stall by the commit and by what was applied. But either nothing was under way, or it was done at once on waking, or the time passed for a queue. So the backlog had no excuse.

**Fix.** `Paths::recent_silence` says for how long no quorum was heard, which a pause of the replica itself shows too. That is an excuse like any other stall, for the same leader or a new one. An overload that follows such a stall is told later, as after a failover.

**The rest of it.** That left the script failing in three runs of four, at load averages of 39 to 70. A trace showed why. The one process with all 4,000 clients was short of a processor, and took 4 s to send its backlog. The group had no queue meanwhile, so its excuse faded at full speed. Then one wait of 8 ms called it full, with a limit of 188 ms, and calls that were 6 s old were shed. The simulator showed a plainer case: clients that were cut off for 3.5 s shed 11,000 calls of 21,000 on their return, since the group had seen no stall at all.

Only the client knows what it has missed. So `Backlog::excuse` keeps the same kind of excuse: a wait of over 0.5 s without a grant allows three times as long, which fades six times more slowly while a backlog is left. A client whose last grant told of an overload gets none. The simulator now sheds nothing.

**What failed.** An excuse that ended after as long again shed 25% in one run of two. One for any wait while the group was not full passed the script three times of three, but grew without end where a group was full only on and off: a gateway then shed nothing, and its calls waited ever longer.

**A client that does not run.** The script then failed on a crowded machine only: three runs of three at a load average of 56, and later one of five at 50 to 86. Stopping its client process
for 15 ms in every 35, after the stall, showed the failure at will. The calls that were shed had waited 5 to 7 s, past the group's limit of 5.1 s. Two things were the product's. A client counted its outage only
up to its last poll, and not up to the word that ended it. And it took the longer of its own excuse and the group's limit, though the two delays add up. Calls shed of 21,000, in four runs each:

| | |
|---|---|
| Before | 401, 2,280, 2,678, 4,108 |
| The whole outage counts | 75, 376, 2,416, 3,549 |
| And is added to the limit | 0, 45, 86, 1,020 |

The script itself then passed three runs of three, at load averages of 37 to 44.

**Still open.** That process needs 6 s to send what waited for 3.5 s, so its last answers come after 9 s of their 10. A longer excuse would soon only turn refusals into timeouts.

**Cost.** A rush that begins in such an outage, or before its backlog has drained, is refused later by that client. So was one that began a second after an outage of 4 s: after 6.4 s, in the
simulator. The excuse now ends when the client has no backlog and hears, half a second after the outage, that the group has room. That rush is refused after 0.1 to 0.2 s.

**Test.** `sim.Seeds/WithRoom.AStallOf*` and `ClientsThatComeBackLate*`, `AnOutageThatClientsHaveCaughtUpWith*`, `channel.OneWrite.KeepsTheCall*`, and `channel.BacklogTest.AnOutageExcuses*` and `AClientsOwnOutage*`. `AThinClientThatComesBackLate*` asserts what is open.
