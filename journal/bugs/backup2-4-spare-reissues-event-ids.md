# A spare gave out the other copy's event IDs

`backup2-4-spare-reissues-event-ids`. An outside tester (a model) found it on real processes.

**How it showed.** Both copies created thousands of events in group 1, and hundreds of IDs were given out by both.

**Cause.** Writes to a group's own scope were no first write, and the catalogue shares group 0's.

**Fix.** The command decides what is a first write, and not the scope. It costs nothing.

**Tests.** `Spare.AReservationIsAFirstWrite`.
