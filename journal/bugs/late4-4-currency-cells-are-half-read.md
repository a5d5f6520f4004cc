# Currency cells were half read

`late4-4-currency-cells-are-half-read`. An outside tester (a model) found it on real processes.

**How it showed.** A price of `4950` in `USD cents` or `GBp` became 4,950.00. `US$` and `HK$` passed for one currency.

**Cause.** A cell was accepted if any of its words was a currency, and the letters before `$` were dropped.

**Fix.** A cell that names a currency may have no other word, and none may name a minor unit. The letters before `$` stand for a code, which must agree with the file's.
The cost is that a harmless longer name, such as `Pound (British)`, is refused too.

**Tests.** `Meaning.ACurrencyCellIsReadWholeOrRefused` and `Meaning.TheLettersBeforeADollarSignSayWhichDollar`.
