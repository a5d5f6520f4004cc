# A heading in pence sold at a hundred times the price

An outside tester (a model) found this on real processes: `sale-14`.

**How it showed.** 4950 under `Price (GBp)`, `Price (US¢)` or `Price (c€)` sold for 495,000.

**Cause.** The guards against minor units watched only cells, and any three letters could stand before a sign.

**Fix.** Headings have the same guards, and letters before a sign must name a country. Reading these as minor units was rejected, because `GBp` may be a slip of the shift key.

**Tests.** `Remarks.AUnitThatCouldBeMajorOrMinorIsRefused`.
