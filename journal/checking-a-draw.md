# How to check a waiting list

## The problem

The checker replays answered requests, and sees no entry of the log that has none. A list acts by
itself: it makes offers when a hold expires or the sale opens. So the model has to know when each
offer was made, relative to the requests around it.

## Options

| Option | Verdict |
|---|---|
| Each offer carries its position and time, and the model takes it as a step | Not built. It was the first proposal. It lets the inventory pace offers as it likes, but then a list that never offers passes, unless a second rule bounds the delay |
| Offers are a function of log time alone: one round in each millisecond | Built. The model works every offer out as it does expiries, so a late, missing, extra or misplaced offer is simply a wrong answer |

Two things cannot be worked out, the secret and the offers' hold IDs. Answers that show them are
kept whole, and are read before the replay. The model hashes the secret itself, so a secret that does
not fit its commitment makes those answers wrong.

The model was written from the manual, without reading the inventory. A freeze under load makes the
holds catch up once a millisecond, so the model now keeps deadlines on a clock that stands still, and
no longer rewrites every live hold at a standstill.

## What the first meetings found

No wrong answer of the inventory's. Three things that the manual did not say, and two mistakes of the model's:

| Seed of `--lists`, or of the random histories | Disagreement | Who was right |
|---|---|---|
| 67 | A date that is created while its series is frozen begins its feed with `returned` | The inventory |
| History 314 | An `Extend` of a package that lengthens nothing still makes its dates catch up | The inventory |
| 784, 1494 | A frozen event has just moved to a group with slower clocks, and that group has a gap. The gap returns more than the event's time has passed, so the next catching up is a `rewound` | The inventory: the holds keep exactly what they had left |
| 14 | In the same situation, the model went back to the group's time and ran rounds on its way forward again | The inventory |
| `MoveSeeds.MovesAmidSteps...` | There a hold can also gain more time than its age, and the model's unsigned age wrapped in an `Extend` | The inventory |

About one in 500 of the seeds with steps of the clocks fails another check, the oracle's `log time` (9734 and 10264, while timing was as it was then). No list is involved.
A group is paused for 7 s while all clocks go back by 8 s. Log time then waits for the clocks while commits flow, and the leader keeps the outage's flag for the first entry with a later time.
That entry let holds stand still for 14 and 114 ms. The oracle was left as it is, and [the leader was mended](bugs/outage-that-the-clocks-hid.md).

## The workload

A fan's ID decides its party's size, and bots draw theirs alike, so only the order can part their
shares. The first version opened after 10 s. Under `tessera chaos` at 5,000 a second, the bots had
10% of the entries and 19% of the seats. That was no fault of the draw: they had all joined at once,
and most fans came after the opening and stood behind it. The report now gives the share of the draw
too, and the file opens after 25 s. An operator must likewise leave people time to join.

## Formats

`sold_out` and `Extend` answer differently from format 6 on, and no answer names its format. The
check is told whether any group began in an older one. Only then does it accept both, and only for
an event that has not yet given an answer which only format 6 has: a `sold_out` with a count, or a list's or a freeze's. An event never goes back, since it moves only between groups of one format.
The moment of the switch itself is in no answer, so a group that gave only the old answers after it would still pass an upgrade run. Any other run catches that.

## Leaps after an accepted loss

The model takes a new order's number from the answer if a group has had such a loss, and if the
number is one that the clock gave between the event's last order and now. That was not enough for
the test of that recovery: holds also stand still until the settlement, and no group lists that
time. The benchmark reads it from the feeds, as it does for format 3.

## Measured

One group on an otherwise idle machine of 32 cores whose host was busy, at 3eb8aac3, with payloads of 1,000 bytes, datagrams of 1,472 and 48 clients. Three runs each, in turn.

| Load | Result |
|---|---|
| `onsale.toml` with 80 events, offered 1,100,000 a second for 4 s | 680,000, 654,000 and 658,000 answers a second |
| `crowded-list.toml`, offered the same for 5 s | 595,000, 667,000 and 706,000 joins a second, which is 87%, 102% and 107% |
| `crowded-list.toml` at 600,000 a second, opening at 8.8 s | All 5 million joined, at a p99 of 56 to 74 ms. The longest silence at the opening was 6, 6 and 11 ms |

The rest ran on three shared cores, once each.

| Load | Result |
|---|---|
| `drawn-onsale.toml` under `chaos`, with 40 faults, 4 moves and payments stopped for 9 s | Passed. Bots had 6.98% of the entries and 7.09% of the seats. All 2,999 holds that were frozen at the end were live. Outside the freeze, 14 buyers came too late. The generator fell behind |
| A fifth of it under `chaos`, through two gateways | Passed, with 6.98% and 6.85% |
| A small sale with payments stopped for three lives of a hold, frozen | No buyer found a hold expired |
| Another with `holds = "ageing"` | 719 did |
| 5 million joins by 5 million buyers and then the opening, and as many by 1,000 buyers | Peaks of 923 and 610 MiB, or 66 bytes an entry. That includes the sale and a longer backlog, so it is an upper estimate |
