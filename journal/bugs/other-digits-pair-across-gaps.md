# Seats in other digits were pairs across sides and gaps

An outside tester (a model) found this on real processes: `sale-known-W3`.

**How it showed.** 2 and 8 were sold together in `1 2 8 9`, written in Arabic or Thai digits.

**Cause.** Only ASCII digits were numbers, and labels without a number adjoined.

**Fix.** Labels are compared with ICU's values for their digits, and those without a number no longer adjoin. The stored labels stay as they were typed.

**Tests.** `Neighbours.TheDigitsOfEveryScriptCount`.
