# Ordinary files were refused by the new rules

An outside tester (a model) found it while trying the fixes for 0.4.0.

**How it showed.** `Balcony,Front,1,8` beside a box of 8 looked like a total, and `Price description` = Band 1 disagreed with the price.

**Cause.** Any row with a word for a name could be a total, and any cell with a digit a price.

**Fix.** A row that is named for its position is a row, and a cell that begins with a letter and is no amount is no price. 
An addition may keep a second price, such as `Child price`, on the rows and pools that the event already sells at the first.
A section of one numbered row stays refused if another section has as many seats, since a line of sums looks the same. The manual and the message say how to write it.

**Test.** `manifest.Totals.ANamedRowMayBeAsLongAsABox` and `Rivals.ANameOrAColourIsNoPrice`, `AnEventTakesItsOwnFileWithASecondPrice`.
