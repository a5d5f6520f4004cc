# Missing seats were taken for a side

An outside tester (a model) found this on real processes: `sale-9`.

**How it showed.** 4 and 6 were sold together in `1 2 4 6 7 9 10 11`.

**Cause.** The row was first cut at supposed changes of side, and each piece was then judged alone.

**Fix.** A numbering is judged once, as a whole. See [sides-pair-beside-other-seats.md](sides-pair-beside-other-seats.md).

**Tests.** `Neighbours.ACountWithSeatsLeftOutIsNoSide`.
