# A new event went to a group that was down

`operator5-2-new-event-goes-to-a-down-or-dropped-group`. An outside tester (a model) found it on real processes.

**How it showed.** Group 0 was away for 1.3 s during a creation. The event was reserved in a dead group, where its name was stuck. If that group had never started, every backup then failed.

**Cause.** The client gave group 0 a second to take the list of unfit groups, and then reserved without it. A host with an older file also wiped that list of the groups that it lacked.

**Fix.** The list gets the creation's whole timeout, and no reservation is sent until group 0 has it. It says how many groups it covers. It cannot travel in the reservation, whose
content must be the same on a retry. So a host that can reach a group still overrules one that cannot, and group 0 forgets the list if it is away for 10 s between the two steps.

**Tests.** `scenarios.moves.a_creation_that_waits_for_group_0_still_avoids_a_dead_group` and `Heir.AHostWithAnOlderFileDoesNotClearAGroupThatIsDown`.
