# Positions fell at a rename, and in a restored cluster's list of events

An outside tester (a model) found it in 0.3.0. Its script was `backup-3`.

**How it showed.** A moved event's rename had a lower position than the hold before it. After a restore, the list of events had a lower one than the rename before it.

**Cause.** A rename was answered with the catalogue's position. And all reads of a group's scope, which the catalogue shares, left out a restored group's lead, because `backup` needs the log's own index.

**Fix.** A rename has the position of its first step, which is in the event's own log. Only the read that `backup` uses leaves the lead out. A new read for `backup` would be cleaner, but the program of 0.3.0 must still back up a cluster that has not switched.

**Test.** `scenarios.backup_tools.a_rename_has_its_place_among_a_moved_events_answers`, and `service.Standby.ListsItsEventsAtALaterPositionThanItsWrites`.

A refused rename keeps the catalogue's position. Giving it the event's changed what a retry of d131133's refusal gets, which `scenarios.upgrade.a_retry_gets_the_bytes_that_d131133_gave` showed.
