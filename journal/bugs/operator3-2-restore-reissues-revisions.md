# A restore gave out a revision again

`operator3-2-restore-reissues-revisions`. An outside tester (a model) found it on real processes.

**How it showed.** A web host kept the manifest of a lost revision 1. The restored event's next correction was revision 1 too, so the host showed a box as balcony seats.

**Cause.** A revision was a plain count.

**Fix.** Revisions leap at the group's first write, and at the creation of an event in a restored cluster. Inside they are still counts. The cost: `api::Revision`
has 64 bits, and `past_prices` ends in a marked row if they have leapt, so that a program which hands it to its `SeatIndex` keeps working. Until its first correction a restored event shows the backup's revision,
which may be below a lost one. It still means what it meant, and the lost one's index has its seats and prices.

**Tests.** `scenarios.restore.a_revision_is_not_given_out_again`.
