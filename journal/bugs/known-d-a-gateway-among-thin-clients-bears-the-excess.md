# A gateway among thin clients bore the excess (partly open)

Found by an outside tester (a model), as finding 7 of the tenth independent check.

**How it showed.** A gateway lost up to 95% of its calls in a rush that cost thin clients 2%. In the simulator it was also held to 1,700 calls a second in a group with room for 4,000 more.

**Causes.** All clients get one window, which among thousands is little more than one call. A relay reports only its clients' mean use, so the window never grew for
one that sent through it. And the gap that thousands share, 62 ms, is longer than a call may wait.

**Fix.** `Credit::room_at_relay`. While the window is small enough for all its bodies to go to a relay anyway, a client may have there what it was answered in the last 200 ms,
and as much again of its backlog. Three windows are taken off, so that equal clients behave as before. Such a client's gap is 10 ms. The wire is the same.

Calls lost of those that had ended after 3 s, in the simulator, with 2,000 clients and room for 5,000 to 6,000 a second:

| Thin clients offer | The gateway offers | Its answers a second, before | After | It loses | They lose |
|---|---|---|---|---|---|
| 1,000 | 4,000 | 1,663 | 3,909 | 0% | 0% |
| 6,000 | 500 | 60 | 488 | 0% | 3% |
| 4,000 | 2,000 | 819 | 1,888 | 0% | 2% |
| 8,000 | 2,000 | 24 | 717 | 63% | 30% |
| 20,000 | 2,000 | 9 | 233 | 88% | 70% |
| 4,000 | 20,000 | 684 | 2,214 | 89% | 9% |

On real processes, with links of 20 Mbit/s and 1,200 calls of 1 KB a second from each side, one heavy client lost 90 and 89% before, and 23 and 33% after. The thin ones lost none.

**Cost.** In such a rush the relays' queue is up to 400 ms longer. In those runs the thin clients' median wait rose from 35 and 57 ms to 154 and 213 ms.

**Still open.** The last three rows. A thin client's one call always goes, so only a queue of seconds would take its share away. Equal losses would need every client to drop
the part that the group as a whole drops. That was not built: one gateway whose callers retry without a pause could then make all others drop nearly everything.

**Test.** `sim.Seeds/Overload.AGatewayAmongThinClients*`. The one with a large excess asserts what is open.
