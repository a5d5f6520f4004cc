# Positions fell at a rename, and in a restored cluster's list of events

An outside tester (a model) found it in 0.3.0. Its script was `backup-3`.

**How it showed.** A moved event's rename had a lower position than the hold before it. After a restore, the list of events had a lower one than the rename before it.

**Cause.** A rename was answered with the catalogue's position. And all reads of a group's scope, which the catalogue shares, left out a restored group's lead, because `backup` needs the log's own index.

**Fix.** A rename has the position of its first step, which is in the event's own log. Only the read that `backup` uses leaves the lead out. A new read for `backup` would be cleaner, but the program of 0.3.0 must still back up a cluster that has not switched.

**Test.** `scenarios.backup_tools.a_rename_has_its_place_among_a_moved_events_answers`, and `service.Standby.ListsItsEventsAtALaterPositionThanItsWrites`.

**That fix broke retries.** The client put the event's stamp on the catalogue's answer. Another outside tester (a model) showed, with the script `operator-2`, that a retry through 0.3.0 then had another position and time than the first answer, and the other way round.
From format 5 the client sends that stamp along, and the catalogue stores the result with it. The stamp is no part of the request's content, so every release reads back what the first try got.
A rename that 0.3.0 sends, or any before the switch, keeps the catalogue's position. It costs a rename one more read of group 0, for its format.
`scenarios.previous_imports.a_renames_retry_gets_the_same_bytes_whichever_release_sent_it_first` shows it.

**The script's second check still fails.** It compares a moved event's rename with the list of events. Those are two groups' logs, and the manual says that positions compare only within one event.
The catalogue could leap to each rename's position. But its positions would then no longer be those of group 0's log, by which `bench` orders them.
