# A garbled row, a lost letter and the date made of `MAR1` went on sale twice

Two outside testers (models) found them on real processes.

**How it showed.** `add-seats` took the row `Ã‘` beside `Ñ`, the sections `??????` beside `Сектор` and `S√ºd` beside `Süd`, and `01-Mar` beside `MAR1`. It also took the true name beside a spoilt one.

**Cause.** The guard knew one accident, in one direction, and only for areas.

**Fix.** Two labels are one if they are the same bytes in two encodings, of which one is UTF-8, windows-1252 or Latin-1, also after several such accidents, or if one has `?` or U+FFFD for the other's letters. A month with a number glued to it counts as something that becomes a date. Both rules work in both directions.
Treating all letters beyond ASCII as alike would be simpler, but would refuse `二楼` beside `一楼`.

**Cost.** A true `È` beside `Č` is refused, since they are one byte in two code pages.

[Other code pages](clients9-2-dos-and-two-byte-garblings-sell-twice.md) and [a letter that is saved as its nearest](lone-letter-without-its-accent-sells-twice.md) were fixed later.

**Tests.** `Encodings.NoLabelOfTheEventComesBackInAnother`, `Encodings.NewLabelsBeyondAsciiAreAdded`, `Meaning.AnAreaAndTheDateMadeOfItAreNotBothOnSale`.
