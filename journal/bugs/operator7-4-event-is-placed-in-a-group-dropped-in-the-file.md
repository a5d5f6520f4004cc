# A new event went to a group that had been dropped

`operator7-4-event-is-placed-in-a-group-dropped-in-the-file`. An outside tester (a model) found it on real processes.

**How it showed.** Group 0 was draining, group 1 was away, and group 2 had never started. An event was reserved in group 2. Its name was stuck there, and every backup failed.

**Cause.** If every group is to be avoided, the catalogue takes the emptiest. It cannot tell one that drains from one that is not there.

**Fix.** The client then leaves group 0 off its list, since that one has just answered. The catalogue's rule is as it was, so logged entries keep their effect.
If another host names the draining group 0 between the list and the reservation, its own list replaces that one, and the old choice is made.

**Tests.** `scenarios.moves.group_0_gets_an_event_that_no_group_can_take`.
