# An open quotation mark dropped the rest of a venue

An outside tester (a model) found it: sale-2-unclosed-quote-drops-the-rest-of-a-venue.

**How it showed.** A note that began with `"` left 10 seats of 100, with no message.

**Cause.** libcsv ran in its lenient mode, and a check of our own noticed an open quote only at the end of a file that ended in LF.

**Fix.** The library's strict mode. Two stray marks can still make valid CSV, so a cell with a line break and a line's worth of delimiters is refused too.

**Cost.** A quotation mark in a cell that is not quoted, as in `5" step`, now refuses the file.

**Test.** `Meaning.AnOpenQuotationMarkSwallowsNoSeats`.
