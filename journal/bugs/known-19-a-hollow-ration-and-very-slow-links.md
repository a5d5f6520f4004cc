# A call waits over 3 s for a hollow replica's ration, or behind a very slow link

Known issue 19, from a sweep of seeds. **Open.** Its seed, 1273 with `--slow-snapshots 5000`, passes, and is now in the list that must.

**The ration.** A hollow log takes a 32nd of `log_bytes` a second beyond what it fetches. With a log of 2 MiB that is four calls of 16 KiB. Answers go on, but
the callers that were shed retry, and a new call has no better claim than theirs. With 16 MiB and a hundred such callers, one seed of eight missed. The default log takes 2,000 such calls a second.
This is overload, and a larger ration would only fill the disk sooner.

**Very slow links.** The least window of 128 KiB takes 440 ms to pass 2.4 Mbit/s, which is more than an election timeout. Failovers took 3 s to over 9 s.
That is an eighth of the slowest link that the limits allow.

**Tried for the ration, and dropped.** In the script a hundred callers retry for four places a second, so serving each in turn takes 25 s, and no order helps the large calls.
A small call waits in three places: behind large ones in its client, for the client's one large body to be answered, and behind every other client's body at the leader.
Each row has 120 reads with no payload, on seeds 1 to 3, retried until they were answered or the run ended. Every run answered 72 to 78 large calls.

| Change | Over 3 s, with 8 clients | With 32 |
|---|---|---|
| None | 92 | 120 |
| The leader orders bodies under 1 KiB first | 98 | Not run |
| A call that is larger than the window takes small ones along | 22 | 119 |
| A client sends calls under 1 KiB first, and does not shed them | 4 | 117 |
| Also past its window | 0 | 100 |
| Also the leader orders them first | 0 | 0 |

Only the last keeps the limit, with a longest wait of 1.7 s. It takes small calls out of admission and puts them before purchases, so a rush of reads would have no bound and could stop the sale.
Bounding that needs a second window and a second queue, which is a new mechanism for a load of 200 times the ration.

**Why no fix was tried for the links.** A link of 1.2 Mbit/s carries a 200th of the load. The 100 ms of it that arrive before clients stop fill its queue of 3 s, whatever the window, and the votes then need that long.

**Test.** `sim.KnownIssues.ACallIsShedForOver3s` and `BehindLinksOf1200Kbit`, which assert the misses.
