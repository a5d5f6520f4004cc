# A call waits over 3 s for a hollow replica's ration, or behind a very slow link

Known issue 19, from a sweep of seeds. **Open.** Its seed, 1273 with `--slow-snapshots 5000`, passes, and is now in the list that must.

**The ration.** A hollow log takes a 32nd of `log_bytes` a second beyond what it fetches. With a log of 2 MiB that is four calls of 16 KiB. Answers go on, but
the callers that were shed retry, and a new call has no better claim than theirs. With 16 MiB and a hundred such callers, one seed of eight missed. The default log takes 2,000 such calls a second.
This is overload, and a larger ration would only fill the disk sooner.

**Very slow links.** The least window of 128 KiB takes 440 ms to pass 2.4 Mbit/s, which is more than an election timeout. Failovers took 3 s to over 9 s.
That is an eighth of the slowest link that the limits allow.

**Why no fix was made.** Both are beyond the limits. In the script, a hundred callers retry for four places a second, so serving each in turn takes 25 s. Only shedding, or putting small calls before large ones for good,
answers sooner, and the second starves the large.
A link of 1.2 Mbit/s carries a 200th of the load. The 100 ms of it that arrive before clients stop fill its queue of 3 s, whatever the window, and the votes then need that long.

**Test.** `sim.KnownIssues.ACallIsShedForOver3s` and `BehindLinksOf1200Kbit`, which assert the misses.
