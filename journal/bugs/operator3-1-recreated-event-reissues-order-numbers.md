# A kept order number refunded a stranger, in an event that was created again

`operator3-1-recreated-event-reissues-order-numbers`. An outside tester (a model) found it on real processes.

**How it showed.** An event that the backup lacked was created again under its name, and counted from `ord_1`. A repeated refund by name freed the new buyer's seat.

**Cause.** Only events that the backup's catalogue listed leapt at their creation.

**Fix.** Every event whose ID a restored cluster gave out does. The ID shows that, also to a group that was added later. The checker's model
learnt the same rule, or `bench` would fail on a restored cluster. The cost: such events have long order numbers from the start.
A name that went from one event to another after the backup still leads to the earlier one, whose orders are real. No restore can know of that.

**Tests.** `scenarios.restore.an_event_that_is_created_again_shares_no_number_with_the_lost_one`, `Agreement.SoDoesARestoredClustersWhoseNumbersLeap`.
