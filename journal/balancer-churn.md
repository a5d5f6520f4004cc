# Why the balancer churned

**Problem.** On [uneven machines](five-groups.md) the balancer made up to 28 moves in 20 s of a steady load, and left the busiest group at up to 1.24 times the mean.
A group that was added during an overload [could get no share](bugs/uneven-load-past-capacity.md).

**Cause.** A group meters requests as it applies them, with a memory of 0.4 s. A stall of 0.3 s halves its reading, and the calls that waited then raise it above the truth.
The balancer acted after half a second, on the latest readings. So it sent events to the group that had just stalled, and next moved others away from it.
Moved events rest for 10 s or more, so it soon lacked the means to undo its own mistakes. Any one group's stall sets it off, so twenty groups fare far worse than five.

That was found in the model of `tests/tickets/balance/demand_test.cpp`, once its groups could stall. No readings were kept from the real machines, so it is an inference there.

## The rule

- **A level replaces the reading.** It is a mean over 8 s, held within the range of the last 2 s of readings. A stall widens that range and leaves the level alone.
- **The sum of all groups is the witness.** Demand that goes from one group to another leaves it calm, and then a reading is believed at once.
- **It looks a second time after 2 s,** since the levels are still moving at the first.
- **No event goes from a group with room to one that sheds.**
- **A show that fills a group is left out of the mean.**
- It acts below 0.85 of the mean instead of 0.75, and once for a lasting excess of 3.5%.

## In the model

The load is two thirds of the capacity, and each group stalls for up to 0.3 s. The figures are means of 100 seeds, or of 20 with twenty groups, which have four copies of the shows.

| Groups | A stall every | Moves in 20 s of a steady load | Busiest group at its worst | Even after a new ranking (s) |
|---|---|---|---|---|
| 5 | Never | 0, now 0 | 1.03, now 1.03 | 2.0, now 2.3 |
| 5 | 5 s | 14, now 0 | 1.21, now 1.03 | 8.3, now 3.9 |
| 5 | 2 s | 42, now 0.1 | 1.55, now 1.04 | 16, now 4.9 |
| 20 | Never | 0.4, now 0 | 1.04, now 1.04 | 2.3, now 3.8 |
| 20 | 5 s | 136, now 0 | 1.78, now 1.04 | 19, now 5.6 |

With stalls of up to 0.8 s every 5 s, five groups still make 2 moves and twenty make 17. They made 31 and 120.
At twice the capacity, with a stall every 2 s, a sixth group lacked 0.85 of its share after 15 s in 60 seeds of 100, and now does in 1.
Among twenty groups with one set of shows, the hottest has 2.4 shares. A new group then got 0.29 of the plain mean, and now gets 0.85, of a possible 0.9.

| Tried, in this order | Result with five groups |
|---|---|
| Wait 5 s longer when every group sheds | No help below the capacity. Past it, 2 or 3 moves instead of 32, but without stalls evenness came 1.3 to 1.9 s later. Removed |
| The level alone, with a range of 1.5 s or of 2 s | With the long stalls, 8 moves or 2. Without stalls, even after 3.7 s or 4.0 |
| The level's mean restarts whenever it is held back | 12 moves or 3 |
| The sum as witness | Even after 2.3 s without stalls, but it left 1.05, and sometimes moved again much later |
| Go on evening out for 2.5 s | 1.03, for 12 moves after each ranking, or 18 with stalls |
| One second look | 1.03, for 11 moves, or 14. Chosen |

## On real processes

`scripts/bench-balance`: five groups of three replicas on one machine, each replica behind a capped link. Every answer was checked.

**Stalls** of up to 0.2 s every 2 s, at 9,000 requests a second for 30 s, on three cores of a busy machine. The generator fell behind in all six runs.

| | Moves | Of them in the second half | Busiest group then |
|---|---|---|---|
| Before | 25, 19, 19 | 5, 10, 3 | 1.04, 1.07, 1.04 |
| After | 13, 15, 14 | 3, 2, 0 | 1.06, 1.05, 1.04 |

**Twenty groups** with the same stalls, at 40,000 a second for 26 s on 32 cores. Only the rule differs. The generator fell behind in the first run.

| | Moves | Of them in the second half | Busiest group then | p99 (ms) |
|---|---|---|---|---|
| Before | 219, 181, 225 | 141, 111, 93 | 1.13, 1.12, 1.10 | 154, 134, 135 |
| After | 48, 32, 31 | 0, 0, 0 | 1.05, 1.05, 1.07 | 133, 133, 136 |

The groups had room to spare, so the stalls alone set the p99.

**A sixth group** joins after 10 s of 50,000 a second, which is twice what five carry over 50 Mbit/s. The builds ran side by side on 32 cores, for 32 s.
A third round is left out, since every generator in it fell far behind.

| Build | Answered a second | Moves | Has 0.85 of its share after (s) | Busiest group in the second half |
|---|---|---|---|---|
| Before | 22,500, 23,000 | 101, 122 | 7.8, 15.8 | 1.31, 1.31 |
| A mover's wider window, and the meter below | 20,900, 23,000 | 128, 122 | 13.8, 12.9 | 1.43, 1.39 |
| The new rule, and the meter | 24,000, 24,300 | 52, 30 | 11.9, 9.9 | 1.23, 1.21 |
| **The new rule and the window** | 23,700, 24,300 | 45, 28 | 10.9, 6.9 | 1.14, 1.11 |
| All three | 24,100, 24,300 | 41, 46 | 10.9, 7.9 | 1.30, 1.10 |

The final code, with a fourth group joining three on three cores, gave it its share after 6.8, 6.6 and 7.8 s, against 11.7, 8.8 and 5.7 before.
It made 15 to 23 moves against 28 to 55, and answered 7,340 to 7,580 a second against 7,120 to 7,220.
So no run reproduced the group that got no share at all. The gain on real processes is in the moves that are not made.

The window seems to help only once the orders are sound. The meter skipped readings in which the log had delivered nothing. It showed no gain, and was dropped.

## Without the mover's window

The wider window belongs to replication's flow control, which has since been rewritten, and it was not carried over. The figures above at twice the capacity had it. In the model without it, of 100 seeds:

| Seeds that fail | Old rule | New rule |
|---|---|---|
| With stalls, few moves and an even load | 100 | 0 |
| Even within 5 s, up to the capacity | 1 | 3 |
| Even in the end, from 0.9 to 1.33 times the capacity | 3 | 0 |
| Even in the end, at twice the capacity | 19 | 11 |
| A sixth group has 0.85 of its share after 15 s, at twice the capacity | 42 | 36 |

So the rule ends the churn, but [the uneven load past capacity](bugs/uneven-load-past-capacity.md) stays open.

## Wrong turns

- Groups of one replica made a cheaper rig, but a useless one. On a capped link half of their failed calls timed out instead of being shed, and moves into them stood still. They timed out with the balancer off too.
- Twenty groups of three need most of 32 cores. Two such clusters beside three smaller ones starved, and both rules then made over 400 moves.
