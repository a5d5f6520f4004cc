# Past capacity the load did not get even

Known issues 34 and i. An outside check (a model) found that the test of this had been weakened.

**How it shows.** In the model of five groups at twice their capacity, one seed of the test's ten stays at 1.49 times the mean. Of 100 seeds, 18 fail.

**Cause.** A full group takes 6 MB/s from a mover, which is one client's share. A show with 30% of a full group's load stores 6.2 MB/s, so its copy never catches up, and the
balancer counts it as moved meanwhile. No call is lost by that, since every group is full.

**Tried.** Sending a group that sheds only events below a part of their source's load. Seeds of 100 that fail:

| Largest part | At capacity | 1.33 times | Twice |
|---|---|---|---|
| Any, as now | 0 | 3 | 18 |
| A quarter | 2 | 3 | 16 |
| A sixth | 2 | 9 | 26 |

That was dropped, and so were these, in a count in which 0, 3 and 19 seeds fail as it is now:

| Rule for a target that sheds | At capacity | 1.33 times | Twice |
|---|---|---|---|
| A move that has lasted 15 s no longer counts as made | 0 | 6 | 85 |
| The same after 60 s | 0 | 3 | 22 |
| It gets no event whose last move failed | 0 | 3 | 19 |
| It gets no event that serves over a fifth of what it does | 2 | 12 | 21 |

**Fix.** We had refused to give a mover more than a client's share, since that takes it from buyers. But a copy that never ends takes more. In a group that sheds, a mover now counts for a
quarter of the clients, and for 16 at most. The balancer also took the swings of an overload for changes of demand: [balancer-churn](../balancer-churn.md) has that, and what each change gains on real processes.

**Tests.** `MovingDemand.AtTwiceTheCapacityItGetsEven` is the strict form, and all ten seeds pass. `AGroupThatIsAddedAtTwiceTheCapacityHasItsShareWithin15Seconds` is new. Of 100 seeds, 2 miss its 0.85.
