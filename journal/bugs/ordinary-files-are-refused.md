# Ordinary files were refused for a wrong reason

An outside tester (a model) found this on real processes: `sale-12`.

**How it showed.** A pool could not grow once its price was amended. The row `M-WC` was a range, `Price (incl. all fees)` was in Albanian lek, and `CHF 49.50` was no amount.

**Cause.** A tier was named after the present price. Any two groups of letters made a range. Amounts knew four signs.

**Fix.** A pool without a tier keeps its own if the price agrees. A range needs ends that could be rows of one series. "All" is a currency only alone and in capitals, and an amount takes any currency that a heading does.

**Tests.** `Additions.LetAPoolWithoutATierKeepItsOwn`, `Labels.*`, `Remarks.AFeeOrATaxIsNoPrice` and `Currencies.MayStandBesideAnAmount`.
