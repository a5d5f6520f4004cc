# Dinars were given no decimals

An outside tester (a model) found this on real processes: `hosts-8`.

**How it showed.** `Price (RSD)` was told "that currency has 0 decimals", and an event with the right 2 refused its own file.

**Cause.** ICU gives the digits that a currency is displayed with, not those of ISO 4217.

**Fix.** The source has ISO's short lists of currencies with 0, 3 and 4 decimals. An addition accepts the displayed number too, since whoever obeyed the old advice has such an event.

**Tests.** `Currencies.HaveTheDecimalsOfIso4217`.
