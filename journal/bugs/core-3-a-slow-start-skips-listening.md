# A slow start skipped its listening

`core-3-a-slow-start-skips-listening`. An outside tester (a model) found it on real processes.

**How it showed.** C took half a second to load its log, stood at once, and led A and B without the sale.

**Cause.** The time for listening ran from a clock reading taken before the load.

**Fix.** [One rule](../proof-in-memory.md): no clock has a say in whether C may stand. A candidate whose proof a receipt overturns also
steps back now.

**Test.** `protocol.Unproven.AcknowledgesOnlyOnceItHasHeardThreeOthers`, which lets a day pass, and `scenarios.rollback`.
