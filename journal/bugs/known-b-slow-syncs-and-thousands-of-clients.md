# With syncs of 300 ms, a few of thousands of clients waited over 3 s

Known issue b, from the tenth independent check.

**How it showed.** With 4,000 clients, about a dozen calls that were made just after the leader's kill waited up to 3.5 s. Creating an event in a named group was refused with `group_closed` for up to 50 s.

**Causes and fixes.** The waits are of the first second's calls, on one seed. Each row adds to the one above.

| Cause | Fix | Median, longest (s) |
|---|---|---|
| | | 2.38, 3.14 |
| The candidate asked for votes only once its last entries were synced, so the voters synced the term and the vote one after the other | It asks at once, unless its disk is stuck or trails the commit. It still leads only once all is synced | 2.11, 3.19 |
| The grant was live only after the first commit, 0.6 s after the election. Relays held their calls until then, and a client that had just asked heard of it 0.8 s later | It is live once a quorum has taken in the term's first entry. Bodies can no longer be in its way then | 1.57, 2.57 |

The other half of the finding [had another cause](known-b-slow-group-is-refused-as-closed.md).

**Test.** `sim.Seeds/SlowDisksAndThinClients` failed before. It was not run on real processes with thousands of clients.
