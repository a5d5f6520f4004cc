# A `run` column paired seats with others between them

An outside tester (a model) found this on real processes: `sale-10`.

**How it showed.** In a sheet sorted by price, 2 and 7 of one run were sold together. A dash in the column switched off all gaps.

**Cause.** Any cell that was not empty overruled the labels.

**Fix.** The cell joins only seats that have no other of the row between them, and a dash is no name. Refusing the file would have punished two pieces of the manual's advice.

**Tests.** `Neighbours.ARunsCellJoinsNoSeatsThatHaveOthersBetweenThem`.
