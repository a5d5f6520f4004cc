# A price in won was stored a hundred times over

An outside tester (a model) found it: sale-9-price-in-won-is-stored-a-hundred-times-over.

**How it showed.** `Price (₩)` was read with two decimals, so 50,000 won totalled 5,000,000.

**Cause.** Any currency sign was a harmless remark, and signs outside brackets were dropped from the heading.

**Fix.** Only the signs of currencies that are known to have two decimals pass unless the decimals are given, in headings and in cells. Whatever a heading has beside its name is a remark.
Prices with two different signs are refused.

**Test.** `Meaning.ASignThatMayHaveNoDecimalsNeedsThemGiven`.
