# An event went to a group that was added during its creation

`backup6-3-event-is-placed-in-a-group-added-during-the-survey`. An outside tester (a model) found it on real processes.

**How it showed.** A creation that was under way during `add-group` chose the new group, which had not started, and timed out until it did.

**Cause.** The client asked the groups of the old file, and then let the catalogue choose among those of the new one.

**Fix.** The choice is among the groups that were asked. It costs nothing.

**Tests.** `scenarios.moves.no_event_goes_to_a_group_that_was_added_during_its_creation`.
