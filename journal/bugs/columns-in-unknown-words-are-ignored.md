# Columns in unknown words are ignored (open)

An outside tester (a model) named these as leads. They had no script, and 0.3.0 has them too.

**How it showed.** A run from 1 to 7 with `Stride` = 2 sold seven seats. Seats on both sides of `Stairs after` = `Y` adjoined, and one with `Status` = `Blocked` went on sale.

**Cause.** The importer knows the headings that could decide a seat or a price by their words, and ignores the rest. A dry run lists those.

**Fix.** `Stride`, `Incr` and `Count by` are now held against the run. No list of words is whole, so the rest stays open.
Refusing every unknown column would close it, but 0.3.0's manual promises that such columns are ignored, and ordinary files have them.

**Tests.** `manifest.Wordings.OtherWordsForAStepAreHeldAgainstTheRun`, and the expected failure `ColumnsInUnknownWordsAreExpectedToBeIgnored`.
