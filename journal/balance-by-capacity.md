# Balancing by capacity

**Problem.** At full size, two groups on poor hosts answered 169,000 a second each of 355,000. The balancer made 59 moves in 30 s, and went on offering them as much as the others.
A cluster answers the sum, over its groups, of the lesser of what each is offered and what it can carry. So it sells all that it can only if no group has room while another sheds.

## Causes

| Cause | How we knew | Now |
|---|---|---|
| The rule evened out load. Its only word on capacity was a strain, which rose by a tenth each 3 s, and not at all while most groups shed or any event moved | Reading. Half the capacity took seven steps, each followed by moves | Every replica measures its group's limit, and the rule evens out load over capacity |
| The meter shared shed calls out by what each event had sent. But since [the lanes](two-rules-of-pace.md#one-shows-rush) only the hottest events lose calls, so it charged a hit's calls to its neighbours | Reading | Each body names the event of one shed call, drawn at random |
| At an overloaded source, a move took a hundred rounds before it froze the event. A round counted its wait for the apply thread, so none was short | The simulator: at four times a group's capacity, twelve small events had not left it after 15 s, and each had sent 63 to 104 pieces | A round's time begins when it is packed, and a round of one piece is short |
| A mover had one client's share of a full target | [The model](bugs/uneven-load-past-capacity.md) | It has four |
| Eight events moved at once, however small, and a small move mostly waits for commits | Reading. Its gain was not measured by itself | An event under 256 KiB counts an eighth |

## What a group can carry

- **While it sheds,** what it serves is its limit. It must have shed in six more periods of 250 ms than not, and the limit is a mean over up to 15 s, with a doubt of 3% and two standard errors. A change by 1.35 times begins a new mean.
- **While its busiest thread is over 80% busy,** the limit is what it serves over that share. Below that a thread tells little, since small batches cost more for each request. Links and disks have no such figure, and show only by shedding.
- **Otherwise it counts as the median,** or as a quarter above the most that such a group has carried. So a wrong guess overloads it by little, and a stronger group is filled in steps.
- Groups within each other's doubt count as equal. A limit fades from 5 minutes on, because a group that is spared cannot show that it has recovered.

The gauge is in each replica, and not in the balancer, so that neither a group's new leader nor group 0's forgets a weak group and floods it.

## Whose calls were shed

| Option | Why not, or why |
|---|---|
| Infer it from the events that are served most | It cannot tell two capped events apart |
| Count the gaps in clients' counters | Keys and reads have none |
| A call that reports counts | A new command, from each of thousands of clients, just when the group is full |
| **A tag in the upper half of the body's count** | Chosen. It costs no bytes, a relay merges two by a weighted draw, and it is unbiased. It is sent only from format 6 |

## What the model showed

`tests/tickets/balance/demand_test.cpp`, with 10 to 100 seeds. In the order in which they were found:

| Tried | Result |
|---|---|
| Full after five shedding periods of eight, and a limit held within the last 2 s | Two stalls in a row passed for a limit of 193 of 300. With capacities that swing by a fifth, 27 to 41 moves a minute. With the long mean and the count, at most 15 in 29 seeds of 30 |
| Each group's own limit, however short the measurement | Equal groups with stalls differed by up to 1.22 in 4 seeds of 30. With the doubt, in none |
| Moves between full groups at any time | They are slow, and used up their sources' budgets while a group stood at a fifth of its capacity for 10 s. Now only once all are full |
| Acting when one group has 5% to spare | Late moves in 14 seeds of 30 at the capacity, for a gain of 2%. The cluster's unused part, at 3%, left 5 |
| No events for a group that sheds at all | Its meter lags, so the second look passed it over. It now takes some while it is below its known limit, which left 1 |
| A large show goes to a stronger group whenever that evens out more | It counts as moved for the 16 s of its copy, and sells nothing more if all are full. Now only while the mean is below the capacity |
| Patience whenever most groups shed, and a bound of 1.13 then | Swings no longer failed in 2 seeds of 100, but late moves among unequal groups rose from 2 to 6. Dropped |
| Less of the doubt for a limit that is far from the others | No late moves among unequal groups, but 16 seeds with stalls against 7, and 21 at 0.9 of the capacity against 8. Dropped |

Seeds of 100 that fail, in the final code:

| | Before | Now |
|---|---|---|
| Twice the capacity: even in the end | 11 | 0 |
| Twice the capacity: a sixth group has 0.85 of its share after 15 s | 36 | 0 |
| Two of five at half the capacity, offered 1.02 to 2 times the sum: 95% from 14 s on | | 0 |
| The same: no move from 30 s on | | 2, at 1.1 times |
| A capacity falls to 0.4, and returns: 95% after 15 and 20 s | | 0 |
| Equal groups up to the capacity: even within 5 s, and no later move | 3 | **12**, all but one at 0.9 or 1.0, and mostly by one to three late moves |
| Equal groups with stalls: even, and at most 5 later moves | 0 | **7** |

The last two rows are the price: a group that sheds a little is now measured, and its limit then drifts by a few percent. The "before" figures are [the earlier entry's](balancer-churn.md#without-the-movers-window).

## On real processes

`scripts/bench-balance`, with three groups of three behind links of 100 Mbit/s and two behind 50. Every answer was checked. Three such clusters ran side by side on 32 cores, which was too many:
they took over 21 cores, their processors waited 55 and 71 s for the host, and every generator fell behind. With the balancer off and every group shedding, the five answered 38,100 a second.

| Offered | Answered in seconds 12 to 15 | From 15 s on, by 3 s | Moves, and after 16 s | The last began at (s) |
|---|---|---|---|---|
| 40,000 | 35,200, or 92.5% | 90 to 96.5% | 64, 10 | 32.9 |
| 40,000 | 36,700, or 96.4% | 91 to 100% | 23, 5 | 30.1 |
| 40,000 | 38,000, or 99.6% | 96 to 102% | 20, 11 | 22.6 |
| 53,000, and a sixth group after 10 s | 38,400 and 38,600. It had its share 7.6 and 6.8 s after its start | 46,300 to 48,600 from 21 s on, of a possible 47,800 | 34, 3 and 22, 2 | 17.5 in both |

So a new group gets its share and the moves then stop. **At 1.05 times the capacity they did not stop, and one run of three missed 95%.** That is known issue 97.
A trace on a busy machine showed one cause: a weak group's first readings swing, so its doubt is up to half of its limit, it counts as too strong, and further moves follow as the doubt shrinks.

The old rule ran beside the new one only on five cores of a machine with a load of 65 to 90, with links of 24 and 12 Mbit/s and 10,000 offered. In the last 5 s of two runs it answered 7,870 and 7,690, and the new one 8,480 and 8,100.
It left the weak groups with a fifth of the load each. The new rule answered up to 16% less than the old while it made its first moves, which share those links.

A stutter of whole groups, stopped for 80% and 90% of the time, made no unequal cluster: all five still answered their 60,000 a second.

**An event with 10 million random keys,** at 160,000 a second, moved in 10.4 s between two groups of one, with logs in memory on those five cores. Between two groups of three, with payloads of 16 bytes and the same cores, it took 18.6 s. Neither run was checked.
Between two groups of five on one disk, beside 40,000 other calls a second, none of 14 million calls failed. But the move had not ended when the load did, at most 16 s later, and the script did not say why.
**That was not traced.** The one disk, which took both groups' logs and five copies of the move, is a guess. `bench-moves` now waits for the move.

## Wrong guesses

- **That the simulator could be scaled down freely.** With 600 small requests a second, the least window is a queue of seconds, and no call is shed for as long. Its calls now have 2 KiB each.
- **That a group's slowdown shows at once.** Calls first wait in the clients, uncounted, so for a second or two the group looks idle, and can be sent an event or two.

## Details that the manual leaves out

As they stood at 66795804.

- *The balancer.* Group 0's leader moves events so that each group is offered the same part of its **capacity**, and logs each move. A
  group's capacity is what it serves while it sheds, or what its busiest thread could serve once that is 80% busy. `status` shows it. A
  group that has never been so full counts as being like the others, or a quarter above what one such group has carried.
- *The balancer (it acts when; for).* 3% of the cluster's capacity is unused while calls are shed: 2 s.
- *The balancer.* While every group sheds it waits 4 s longer, since a move then sells nothing more. It also evens out a smaller excess
  once, and looks past stalls.
- *The balancer.* An event that has moved stays put for at least 10 s, and does not go back for 30 s.
- *Limits.* Balance comes only as fast as events are copied, and a full group takes a copy as fast as four of its clients may send. A group
  that has recovered shows that once the others shed. Otherwise its low capacity fades after 5 minutes, and is forgotten after 20.
