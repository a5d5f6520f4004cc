# The waiting list, frozen holds, and what `sold_out` says

**Problem.** In a trial sale of 50,000 seats, bots with 7% of the accounts bought 47% of the seats and took back 89% of the refunded ones. After the first `sold_out`, 98% of all tries were futile.
Only the inventory can hand a freed seat over without a race. In the same trial, nothing that an operator could do saved 2,000 holds from an outage of payments.

All figures are from `list_speed`, in processor time of the apply thread, on a machine with twice as many compilers as cores. They give directions, and are single runs unless stated.

## When offers are made

| Option | Verdict |
|---|---|
| In the request that frees the places | No. An opening is no request, and 20,000 offers at once take 35 ms. A million standing places would take seconds |
| A bounded number in each log entry | No. Offers, hold numbers and the feed's cursors would depend on how entries fall. The checker sees no empty entries, so it would have to believe the record of offers, and could not catch a list that is late |
| The leader sends a command for them | No. The same, with one more sender to keep alive |
| **A round of up to 10 in each millisecond of log time** | **Chosen.** Like an expiry, an offer follows from the requests and their times. A test's reference can step through every millisecond while the group leaps |

Rounds that could do nothing are left out, by an alarm for each list. An alarm that rings too early is harmless, so a start just sets all of them to 0, and none is stored.

The price is that the bound is for each list, not for the group. A list at full rate takes 1.7 to 2 µs an offer, or 2% of the apply thread, so fifty that open together would fill it for two seconds.
A budget for the group would make one event's offers depend on which others live there.

**The first version left an idle group's entries 900 ms apart.** One entry then had 9,000 offers and took 17 ms for each list, so a tour of 40 dates would have stalled its group for 0.7 s.
`Service::awaits_time` now gives a time, and the leader logs one entry every 20 ms while rounds have work. The first entry after a failover still has all the rounds of that gap.

## Who is first

A queue for each request, with a cap on their number, would let a bot fill the table and shut others out. Instead an entry asks for seats or for standing places, never both, so the venue bounds the queues: at most 124 for each section and tier.
Queues over the same places share one bid in a sorted set, and only freeing or a new first entry resets a bid. So an entry that fits nothing costs nothing.

| For a queue | Verdict |
|---|---|
| Sort at the opening | No. Five million take far longer than 50 ms |
| A B-tree | Not built. A join would miss the cache at several levels, and so would a replay |
| A heap that skips entries which have left | No. A bot could put millions of those in front of one offer |
| **A heap with eight children, whose entries know their places** | **Chosen.** A random lot nearly always stays at the end. An offer passes at most eight levels |

The lot is a SHA-256 of the secret and the buyer, as text, so `sha256sum` repeats it. The secret is AES of the event and a time, under the key of hold IDs but on blocks that no ID uses.
A position before the draw would leak the lot, so there is none. The draw is a record, since an operator may put the opening off after the secret has been read.
One hole is left: if a restore loses an amendment that had brought the opening forward, the secret is known while the draw is open again.

## What a bot can try

| It | And |
|---|---|
| Joins early, or leaves and joins again | Gets the same lot |
| Changes its request once it knows the secret | Goes to the back |
| Asks for what cannot fit, to lock direct sales | Locks nothing. Only an entry that fits has a claim, and only in its own section and tier |
| Queues again while it has an offer | Gets `already_joined` |
| Gives a seat back and holds it in the same millisecond | Gets `others_waiting`, because the test is made by the hold and not by the round |
| Waits while over its limit | Is passed over for good at its turn. Keeping its place would need a wake-up for each buyer whenever any date frees a place |
| Leaves and joins without end | Lengthens the list's replay, by 0.2 µs a time. Its stored results already cost more |
| Joins under ten million names | Fills the list. Identity is the shop's job |

## Cost of a join

| Version | Join | Hold, in the same run | Start | Bytes an entry |
|---|---|---|---|---|
| Abseil's tables, and vectors whose chunks double | 0.68 µs | 0.52 µs | 2.0 s | 66 |
| Linear probing, pages of 4,096, and a replay that prefetches | 0.56 µs | 0.57 µs | 1.0 s | 49 |

Those are five million buyers, and the changes were not timed apart. Abseil prefetches only the first line of a group's slots, and that miss was 37% of the time of a commit.
**The guess that reserved memory is free was wrong,** since a replica's heap touches its pages ahead. The index is 256 tables of unequal shares, so they do not all double at once: the longest entry of 512 joins took 0.8 ms.
Hashing the lot takes two blocks of SHA-256, and keeping the state after the first would save perhaps a tenth of a join. That was not built.

A full list of ten million, built with -O1, took 0.54 µs a join, as did a hold, and 46 bytes an entry. Its start took 2.3 s, an offer 2.0 to 2.2 µs, and the longest entry while it offered a refunded house again 0.6 ms.
The first entry after a gap of 3 s made all 19,970 offers of the opening, in 40 ms.
On ten real replicas at 12,000 requests a second, a list of 300,000 moved three times, frozen for at most 4 ms, and its opening left a silence of at most 8 ms.

## Freezing

| Option | Verdict |
|---|---|
| Expire nothing, and move all deadlines at the thaw | No. A hold from the last minute of a three-hour freeze would gain three hours |
| New kinds of change in the feed | No. Programs that follow it would have to learn them |
| **Give the time back, as after an outage, before any deadline is set** | **Chosen.** The feed shows `returned`, at most once a millisecond |

A series freezes as one, because a package and its parts must expire together. For the same reason catching up may go backwards: a gap can return more time than a moved event has seen.

## The count in `sold_out`

A client of 0.4.0 cannot read any longer answer, and nothing in a request tells its release. A flag in the command would be refused before the switch, and would change a retry's content.
So it is a new result from format 6, and the runbook's demand to upgrade gateways first now matters to plain sales too. With nothing held, the answer is as before.

## Who has a seat

An index that the sale keeps would cost every hold. Instead the first question builds one on the replica that answers, and later ones add only the new holds and orders.

## Details that the manual leaves out

As they stood at 66795804.

- *Holding.* From format 6, `sold_out` comes as `SoldOut` if its `may_return` is above 0. That counts the seats of the section and tier
  asked for, or the places of the pool if that refused, which are held now in any channel. A package's refusal has no count.
- *Freezing holds.* Meanwhile holds are granted, extended, bought and released as usual, and none expires. Each keeps the time that it has
  left, so reads show deadlines that move with the clock.
- *Freezing holds.* The feed shows the freeze as `returned` with 0 ms. The live holds then **catch up** with the clock before each hold is
  granted, at each `Extend` of a live hold, and at the thaw. That adds a `returned` with the time since the freeze or the last catching up,
  less any that an outage or a move has returned. If that is negative, it is a `rewound`. It is left out if it is 0 or no hold is live,
  except at the thaw, which then shows 0 ms. It comes before the request's other changes. A series and each date catch up by themselves, and
  a package counts in all that it has a part in. A date that is created in a frozen series begins with the 0 ms.
- *Using a hold.* From format 6 that cap is the higher of the one that it was granted with and the present one, which for a package is the
  series'. The hold lives for at least the answer's `expires_in_ms` (over HTTP, `expires_at` less `time`), so extend it just before you
  charge, and charge only if that is enough.
- *Joining and leaving (`joinlist` gives; when).* `invalid`: It asks for nothing, for over 62 seats or 256 standing places, or for standing
  places with any field for seats. `unknown_seat`: The event lacks its section, tier or pool. `cancelled`, `closed`: As for a hold.
  `no_seats`: The section and tier have no seats at all. The entry as it is: The buyer is waiting for exactly this. A pool with a count of 0
  is ignored.
- *The order.* Entries from before the draw come first, by ascending **lot** and then by buyer.
- *The order.* Nobody chooses the secret. It follows from `service.key`, the event and the list's time of creation, so only those who have
  that key, a replica's disk or a backup can know it early. A restore from before the draw keeps it, so if it is already public, admit no
  joins until the draw. Among offers for the same request, those from the draw must ascend by lot.
- *The order.* A waiting entry's `position` is 0 before the draw. JSON, where `position` is the log's, calls it `place_in_line` and leaves
  out a 0. After the draw it is 1 plus the waiting entries ahead, whatever they ask for. For an entry from the draw, it also counts those
  behind whose lots begin with the same three hex digits, which is one entry in 4,096.
- *Offers.* So places that come free singly go to smaller requests, and a bot can keep a pair for ever by releasing and retaking one seat at
  a time. Let buyers release only whole holds, and limit how often they join again.
- *Offers.* Time that ages no hold has no rounds: after a gap, a step back or a move, the next round is 1 ms after the time at which that
  ended. A standby has none.
- *Offers.* That goes for named seats, exchanges and packages too, and also while the cap or the rounds keep the entry waiting. Channels'
  places are never offered, and their holds are not affected.
- *The stream of offers.* `ReadOffers` gives up to 1,000 offers after a cursor, oldest first. Go on from the page's `next`, or begin at
  `ReadList`'s `cursor`, which is the last offer's. An offer's cursor is its `hold_number` in the feed, and every offer is kept until the
  event is archived. Each has its buyer, its hold's ID and its present state. While it is live, it also has its places, price and deadline.
- *The stream of offers.* A cursor other than 0 that is no hold's number gives `cursor_too_old`, as does one that a restore has lost. Read
  again from 0 then, and skip the offers that you know. After a restore, buyers whose offers were lost are in line again.
- *Costs.* An entry takes under 64 bytes of memory. Each further offer to the same buyer takes 16, and each distinct request up to 300.
  While a list makes offers at its full rate, it takes about 2% of its group's apply thread, so spread dozens that open together over
  several groups. A start or a move replays every join and offer that the list has seen. `build/bin/list_speed BUYERS` times each phase.
- *Who owns an event.* A waiting list has a journal of its own and no image, since joins must not show in the feed.
