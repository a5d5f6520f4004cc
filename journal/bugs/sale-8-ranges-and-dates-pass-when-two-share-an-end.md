# Ranges and dates passed when two shared an end

An outside tester (a model) found it: sale-8-ranges-and-dates-pass-when-two-share-an-end.

**How it showed.** The rows `A-F` and `A-H` gave 20 seats of 140, and the seats `1-Jul` and `2-Jul` went on sale.

**Cause.** Sharing an end was taken as proof that two labels are no ranges, and it excused dates too.

**Fix.** It is proof only if the ranges would list a seat twice, which for rows means that both have that seat. A date is never excused, and more forms of date are known.

**Cost.** Rows such as `A-L` and `A-R` with no seat label in common must be renamed.

**Test.** `Meaning.RangesAndDatesAreRefusedBesideTheirLikeToo`.
