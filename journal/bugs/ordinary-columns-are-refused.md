# Ordinary files were refused by the new rules

An outside tester (a model) found it while trying the fixes for 0.4.0.

**How it showed.** `Balcony,Front,1,8` beside a box of 8 looked like a total, and `Price description` = Band 1 disagreed with the price.

**Cause.** Any row with a word for a name could be a total, and any cell with a digit a price.

**Fix.** A row that is named for its position is a row, and a cell that begins with a letter and is no amount is no price. 
**Two cases are open.** A section of one numbered row is refused if another section has as many seats, since a line of sums looks the same (`ALoneNumberedRowAsLongAsASection`). An event whose own file has a second price, such as `Child price`, must lose that column before an addition.

**Test.** `manifest.Totals.ANamedRowMayBeAsLongAsABox` and `Rivals.ANameOrAColourIsNoPrice`.
