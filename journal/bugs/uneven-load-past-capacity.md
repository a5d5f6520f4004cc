# Past capacity the load may not get even

Mended by [balancing by capacity](../balance-by-capacity.md), which gives a mover four shares after all. The tests below now assert the opposite. The rest is as it stood before.

Known issues 34 and i. An outside check (a model) found that the test of this had been weakened.

**How it shows.** In the model of five groups at twice their capacity, the load can stay at 1.49 times the mean. Of 100 seeds 18 failed, and 11 do with [the balancer's newer rule](../balancer-churn.md).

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

To give a mover more than a client's share would take it from buyers.

**Tests.** `MovingDemand.AtTwiceTheCapacityItIsExpectedToFailToGetEven` has a seed that is expected to fail, beside ten that must pass.

**The sixth group** that got no share in 35 s, on a machine that was offered two to four times what it could serve, was not run again: that needs the whole machine. Nor was the run
in which 0.4% of a moving event's calls failed. Two causes that could have had a part are mended: [late steps](late-step-taken-for-a-wrong-clock.md) and [lost turns](slow-move-starves.md).
