# A split size and another currency were misread

An outside tester (a model) found this on real processes: the cases `split` and `currency` of `sale-known-W5`.

**How it showed.** `Floor,1,200` with `--price 40` sold one place for 200.00. A file in pounds added seats to an event in euros.

**Cause.** A split number was doubted only if another line was shorter. An event kept no currency.

**Fix.** A price that comes with the import says that prices may be missing, so the split is refused unless another line rules it out.
The packed manifest keeps the file's currency in a skippable frame of zstd. A new field would have made the event unreadable for gateways of 0.3.0. Events of earlier releases have no currency to compare.

**Tests.** `Splits.*` and `Additions.AreInTheEventsCurrency`.
