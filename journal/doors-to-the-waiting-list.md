# How a shop hears of offers, and charges

## The stream

The list's offers could have been a kind of change. But changes name no buyer and no hold, so that anyone may be shown them, and only the last 4 million are kept.
So offers have their own read, and the gateway's streams now follow either: a stream's place is an event, a kind and a cursor. Sharing of reads, the bound on memory and resuming needed no new code.

Three things differ from changes, all because an offer runs out while the shop has not heard of it:

- Without a cursor, the stream begins at the first offer and not at the present. A shop that starts late, or loses its cursor, misses nobody.
- A gateway under pressure turns new viewers away, and closes streams first when connections are short. Neither applies to offers.
- In the library, reads of offers go before joins, and buyers who poll for their place go last. Otherwise a crowd that reloads its page would shed those who have yet to join.

The gateway asks the group every 100 ms. With the Python client on three crowded cores, 100,000 buyers joined at 34,000 a second, and 10,000 offers under a cap of 500 were bought in 2.0 s.
An offer reached the shop after 64 ms at the median and 111 ms at most, although its gateway was killed halfway. They came in exactly the order of the manual's formula.

## The checkout

| Option | What it leaves open |
|---|---|
| Extend the hold, and charge if the answer leaves enough time | A payment that is slower than expected, a buyer who leaves the list, a cancelled event. And a frozen hold at its cap shows little time left, though it cannot expire |
| Buy, charge, and refund if the charge fails | Nothing, but declined cards show as orders and refunds |
| **Authorize, buy, and then capture or void** | Nothing: money moves only after the purchase is durable |

The example replays all offers when it starts. Purchases under a key that it can derive give the same answers again, so a crash between the purchase and the capture loses no payment.

## Names

Every answer already has a `position`, in the log, so an entry's is `place_in_line`. Following the manual by hand showed that the command's `position: 524288` still read as a place in line, and plain output of an entry now leaves it out.

`--waiting-list` is a second request after the creation, and not a field of the manifest. A manifest's digest decides whether a creation is a repeat, and nobody can be in line in between.

## Details that the manual leaves out

As they stood at 66795804.

- *The checkout.* After `Unknown`, neither capture nor void: repeat the purchase with its key. If your provider cannot authorize, buy first,
  then charge, and refund the order if the charge fails.
