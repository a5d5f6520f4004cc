# Opposite sides were a pair when the row had any other seat

An outside tester (a model) found this on real processes: `sale-6`.

**How it showed.** 9 and 10 were sold together in `101 102 103 1 3 9 10 4 2`, and `S1` and 2 in `1 3 5 S1 2 4 6`.

**Cause.** Seats adjoined unless a rule parted them, and each rule needed the whole row to fit its pattern.

**Fix.** The rule is turned round. Seats are grouped by the form of their labels and by their hundred. Each group is in ones, in sides or unclear (`numbering.cpp`), and two seats adjoin only on that evidence.
A fourth patch was rejected, since the third made more false pairs than it removed. The cost is missed pairs, as in `2 4 5 7`, or between labels without a number. A `run` column gives them back.

**Tests.** `Neighbours.SidesStayApartWhateverElseTheRowHas`, and `Venues.AreImportedExactlyOrRefused`, which passed once with 40,000 seeds.
Three drafts failed it on shuffled lines in which a few numbers went in twos by chance.
