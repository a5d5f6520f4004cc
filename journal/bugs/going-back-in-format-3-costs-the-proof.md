# In format 3, going back to 0.3.0 and upgrading again costs the proof (partly open)

An outside tester (a model) found it, with the script `hosts-7`. [Stays in format 3](no-stays-in-format-3.md) caused it.

**How it shows.** A replica that has rebooted under this release goes back to 0.3.0, and is upgraded again. It calls its proof stale, and waits for three others as after a reboot. Nothing is lost.

**Cause.** 0.3.0 drops the stays when it next writes its vote record. The peers remember the replica's stay, so it takes that for another copy's.

**Fix.** If the last vote record lacks the replica's own stay or deed, a start takes them from an earlier one. This release never drops those.
Our first fix brought back the others' stays too. A tester (a model) moved a majority, went back on all five and let 0.3.0 switch to format 4 (script `hosts-11`). The first replica to be upgraded then asked the moved ones for deeds that 0.3.0 had dropped, and never got ready.
We rejected trusting a proof with no stay. That is also what a volume shows that left under 0.3.0, ran elsewhere under this release and came back rolled back.

**What is left.** Once 0.3.0 has trimmed the log past that record, the stays are gone. A file of their own would keep them, but it would have to follow the log's syncs, for a case that costs only a wait and ends with format 3.

A group also stops if only the moved replicas go back, 0.3.0 switches to format 4, and a peer of this release restarts (a tester, a model, with the script `last-2`). That peer never lost their lines, and asks for the [deeds](old-hosts-of-0.3.0-sell-twice.md) that 0.3.0 dropped. Upgrading the moved replicas ends the stop.
The deeds caused this, but without them old hosts sell a seat twice, so they stay. A fix would have to record that a line began in format 3, and was not tried. `a_restart_stops_nothing_after_only_the_moved_replicas_went_back_and_switched` is expected to fail.

**Tests.** In `scenarios.previous_hosts`: `going_back_and_forth_in_format_3_keeps_the_proof` and `a_moved_majority_goes_back_and_is_switched_by_the_previous_release`. `it_keeps_the_proof_after_the_previous_release_has_trimmed_its_log` is expected to fail.
