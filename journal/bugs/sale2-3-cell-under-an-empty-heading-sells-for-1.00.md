# A cell under an empty heading was dropped

An outside tester (a model) found it: sale2-3-cell-under-an-empty-heading-sells-for-1.00.

**How it showed.** With commas at the end of the header, a box at `1,250.00` sold for 1.00.

**Cause.** Empty headings counted as columns, which were ignored and not listed.

**Fix.** A cell under no heading is refused. Before the first heading no delimiter can have pushed it there, so that column is listed as ignored.
A price whose rest fell under the next heading is refused too. So are other cells that were dropped: one past the 1,024th, a last seat that contradicts a range, and a count on a standing line.

**Cost.** A column of notes needs a heading.

**Test.** `Meaning.NoCellIsDroppedUnsaid`.
