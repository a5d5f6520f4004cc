# The line counter became the seat, beside `Seat ID`

An outside tester (a model) found this on real processes: `sale-15`.

**How it showed.** Under `No.,Section,Row,Seat ID`, row B sold the seats 3 and 4.

**Cause.** A vague heading lost only to headings that the importer knew.

**Fix.** It counts only after the row, without another heading that could be the seat, and if rows share some numbers. Dropping the synonym would have refused `Sector,Row,Number`, which the manual allows.

**Tests.** `Columns.AVagueHeadingIsTheSeatsOnlyWhereNothingElseCouldBe`.
