# Series, packages and changes to an order

**Problem.** On a tour of 20 dates with a limit of six, one buyer got 120 tickets. Two buyers who each wanted one seat on every date both lost in 66 races of 100.
Giving a ticket to a friend took a refund and a purchase, which lost 92 seats of 200 to other buyers. An outside tester (a model) found all three.

## How a date leads to its series

| Option | Why not |
|---|---|
| One big event, with dates as sections | Nothing could be amended, exported or archived by date, and an event has at most 250,000 seats |
| Ordinary IDs, and a table of members | A date that is added after a move is unknown to the groups on the trail. Creation would need a third step, and bequests, backups, clients and the checker each a copy of the table |
| The ID names the series | **Chosen.** `tenant_of` is arithmetic, so the steps of a move, the balancer and retirement did not change |

The price is that a date's number has 16 bits, too few to leap by the clock. A cluster that was never restored uses 1 to 1,000, and a restored one starts higher, at a place drawn from the time of its restore.
So a first restore never gives out a lost date's ID. A later one can, about once in 64,000 for each date that the two clusters added to that series.
No other split of the bits mends that. A date's ID must give its series' ID, which needs 31 bits of the clock and 16 for the group, and a date that leaps by the clock needs 31 more.
To keep a number apart from all that unknown other restores gave out takes the clock, so the cure is the table of members above. It has not been built.

### The IDs do not fit a signed 64-bit column

A reviewer (a model) pointed out that the top bit marks them. They stay so, and the manual says to store event IDs as text, which is how the HTTP API gives them.

| Option | Why not |
|---|---|
| Mark them with bit 62 | After a restore, ordinary IDs leap by the clock, 64 serial numbers a millisecond since 2020. They reach bit 62 in 2054, or at once on a clock that is so far ahead, and would then pass for dates. With bit 63 that is 2089 |
| Use the serial numbers between 2^32 and the leaps | There is room for one series number a minute, so two restores within a minute would give out the same IDs |
| Mark them in the group's 16 bits | Programs of 0.4.0 find an event's group in those bits, so they could not sell a date. Now they can |

### Refusals of dates that do not exist

They are stored like any event's, and leave memory when they are saved. A move and a drop first bring back every date that has stored results, by one search of the store for each.
Keeping such dates in memory, as the first build did, would let mistaken IDs fill it.

## Packages

The series is an event without places. That gave it holds, deadlines, orders, references, payloads, erasure, terms, exports and leaping numbers with no new code.
A package is a hold there and an ordinary hold in each date, all with one deadline. Nothing links their expiry: every hold that is due ends before any request of that time, and all dates stand still together.

A move ships each date's round before the series' own. A date can be created meanwhile. Restarting the move would have let any write to an unknown date's ID keep a series from moving, since its refusal is stored.
So a late date goes through the stages that it missed in one round. The target stores that a date is coming, or a move that failed after a restart would leave its rows behind.

An archived date stops counting against the limit. Keeping its buyers' counts would have kept data that archiving promises to delete.

## What a change does to an order

| Option | Why not |
|---|---|
| Change the order in place | Each place would need its own price, buyer and version, which all orders would pay for, and the stored orders would need a new format |
| What an order gains or passes on becomes a new order that names it | **Chosen.** An order keeps one buyer and one revision's prices, and an exchange across dates is no special case |

A ticket's version was first to be a count for each seat. That would have put a new field in the order of every seat that was ever refunded and sold again, which earlier gateways could not read.
It would also have repeated after a restore. The order's number already rises whenever a seat changes hands, and leaps at a restore, so it is the version.
For the same gateways, passed tickets show in the feed as `sold` without places, and not as a new kind.

A change's standing counts were first differences, while a refund's are running totals. Both are now totals. That also makes a change that is repeated under a new key fail, as it does with seats.

A refund to a channel begins no revision, or each would make every gateway read the manifest again. So the manifest keeps the channels as they were at its revision.

Everything that links holds and orders lies in `Ties`, which an event has only once it needs one. Its records, a package's parts and an order's lineage can all gain fields.
So ticket types can follow, and a feed of orders can tell a change's refund from a plain one.

## What it costs

An event in no series pays 1.5% more instructions: `service_speed 400000 50 80` had 897 million in `write` and `expect` by Callgrind before, and 911 million with only these changes added.

The goal for `tour.toml` is 80% of the rate of `onsale.toml` on one group. No idle machine was at hand, so these are processor times for each request, of one replica on one core, at a load average of 50 to 100.

| µs for a request | Apply thread, on-sale | Apply thread, tour | Replica, on-sale | Replica, tour |
|---|---|---|---|---|
| At 150,000 a second, once the lookahead knew of series | 1.97, 1.93 | 3.54, 3.32 | 5.9, 5.6 | 7.8, 7.3 |
| At 100,000, once the search for the same seats began where every date has room, and ties were in hash tables | 2.67, 2.73 | 3.44, 3.78 | 8.7, 8.9 | 9.0, 9.4 |

The rows were taken under different loads, so only the ratios within a row mean anything, and even those vary. Where the apply thread is the limit, the tour would get at best three quarters of the rate, which misses the goal.
Some of that is the workload's: with its packages it makes about a fifth more holds. The first build kept the series' buyers in an Abseil table, which cannot be prefetched by key, and a part's mark in a B-tree. Those took a seventh of the apply thread.

A later profile, of one replica at 80,000 requests a second, gave the apply thread 4,105 samples for the tour and 3,032 for the on-sale, in one run each. That is 74%, and 80% needs 315 fewer.
No one cause has that many. Fetching the series' buyer adds 125, allocations 100, the packages' rules about 100, plain releases that go through `TiedWrite` 67, parsing 56, and the other dates' alarms 44. None of these has been mended.

A series of 100 dates and 6 million places moved twice at 30,000 requests a second, and was frozen for at most 9 ms.

## What went wrong on the way

- The model found that `same_seats` said `sold_out` for a section and tier that only added seats had. The search had asked one date's present seats, and not those that all share.
- Adding the dates' totals to `Availability` changed the digest that replicas compare, since that encoded the whole struct. Running one random sale against both releases found it, and `Format5` now keeps that sale's checksum.
- The first commit was checked with a test that crashed before it printed anything, and its silence was taken for a pass.
- Two rules for restores looked a date up by its own ID, or compared IDs by age. Reading the code found both.

## Details that the manual leaves out

As they stood at 66795804.

- *Reads (command; answer).* `ReadSeat`: For operators: the seat's state, and its buyer with the hold and deadline, or the order and
  reference. A part of a package shows the series' hold, or the date's order. `unknown_seat` if there is none.
- *Selling a tour.* A date with other decimals than the series' is `invalid`.
- *Selling a tour.* Its availability has each live date's totals, and their sum. Reads also show the dates' names, while writes, exports and
  the feed have only their IDs.
- *Selling a tour.* Pausing it pauses every date, though only its own feed says so. Its opening and closing times apply only to packages.
  Archive the dates first. An archived date's tickets stop counting against the limit, and its live packages are released. The series keeps
  its manifest, so that a package's retry gets its answer.
- *Packages.* Refund the series' order to refund every live date's, or refund a date's order alone. Only the dates' orders show which
  tickets were passed on.
- *Changing an order.* A reference and a payload go to the first new order. As in a refund, a standing count is a running total: all that
  the order will have refunded, or passed on.
- *Changing an order.* A hold that `replaces` an order may pass the limits by that order's places. The change then counts the net gain, and
  a plain purchase is refused while the buyer is over a limit. The buyer who gets tickets must be within the limits too. Other refusals are
  `not_in_order` for places that the order no longer has or a standing count that adds nothing, `other_buyer`, and `too_many` past 256
  orders in a package.
- *Changing an order.* To keep returned seats out of the general sale, make a channel with `event set-aside --allow-empty`, and name it in
  refunds and changes. The freed seats join it, and the manifest lists them from its next revision.
- *Changing an order.* Standing places return to where they came from. A series has no channels, so name one in each date's refund.
