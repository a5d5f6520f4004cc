# Rarer dates and code pages still go on sale twice

An outside tester (a model) found it on real processes. It is partly open.

**How it showed.** `add-seats` took `03.IV` and `03-Thg4` beside `3-4`, `13:00` beside `1 P`, and UTF-8 that was read as code page 863 or, for some letters, 437. Another tester added `StallsÂ` beside `Stalls`, which a trailing no-break space leaves: labels in ASCII are not compared.

**Cause.** A month must be one word of three bytes or more with no digit, and the code pages are those for which ICU has a name of Windows.

**Fix.** After a day of two digits, a month may be a Roman numeral, or any text that begins with three bytes that are no digits. An hour with `A` or `P` is compared with a time by the 24-hour clock.

**Left.** Wider guards for garblings [refused true venues](groups10-3-true-venues-are-refused-as-spoilt.md), and ICU has no ISO 8859-16. `StallsÂ` would need every label of the event in the comparison, which was not built.
A later tester found that `3.IV` and `3-Thg4` with a day of one digit, `X.40` and `13.00` pass too, and that a true `10-Upper Left` beside `10-11` is now refused unless the file lists both.
`46115` for `3-4` and `1.1` for `1.10` are sound labels too, and a venue with a section 1.10 usually has a 1.1.

**Tests.** `Meaning.AnAreaAndTheDateMadeOfItAreNotBothOnSale` has the dates and the hours. `Encodings.ExpectedToFailOnRarerSpoilings` has the rest.
