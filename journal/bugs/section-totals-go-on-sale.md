# A section's total went on sale

An outside tester (a model) found this on real processes: `sale-2`, and the cases `word` and `price` of `sale-known-W5`.

**How it showed.** A sheet of 36 seats with a summary by section sold 72 tickets. Dry runs also took `Total Stalls` and `0,0,0,0` for seats.

**Cause.** A pool was compared only with all other lines, only at either end of the file, and was excused by its name or its price.

**Fix.** The lists of excuses are gone. A pool is refused if its size is the sum of a section, of all lines, of those that share its tier, channel or a word, or of its neighbours.
Any subset would have refused nearly every file. Real areas of 500, 500 and 1,000 are now refused too, and say `1000 more`.
Moving the line, the former remedy, is what sorting a sheet does to a total. `GA` in the row is what filling a column down does.

**Tests.** `Totals.*`, and `Venues.AreImportedExactlyOrRefused`.
