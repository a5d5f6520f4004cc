# A fee became the price

An outside tester (a model) found this on real processes: `sale-3`.

**How it showed.** `Ticket price,Price (booking fee)` sold a seat of 59.50 for 2.50.

**Cause.** "Fee" and "VAT" were harmless words, for the sake of "incl. VAT", and the heading then displaced the real price.

**Fix.** They pass only beside a word such as "incl.", and a displaced price must equal the one that is read. Preferring the bare heading would have been another guess.

**Tests.** `Remarks.AFeeOrATaxIsNoPrice`.
