# Rarer dates and code pages still go on sale twice

An outside tester (a model) found it on real processes. It is open.

**How it showed.** `add-seats` took `03.IV` and `03-Thg4` beside `3-4`, `13:00` beside `1 P`, and UTF-8 that was read as code page 863 or, for some letters, 437. Another tester added `StallsÂ` beside `Stalls`, which a trailing no-break space leaves: labels in ASCII are not compared.

**Cause.** A month must be one word of three bytes or more with no digit, and the code pages are those for which ICU has a name of Windows.

**Tried.** Widening both guards closed the commoner cases, but [refused true venues](groups10-3-true-venues-are-refused-as-spoilt.md). No wider rule was tried for these.

**Test.** `Encodings.ExpectedToFailOnRarerSpoilings` has the dates and that space. The code pages have none.
