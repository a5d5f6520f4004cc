# In format 3, going back to 0.3.0 and upgrading again costs the proof (partly open)

An outside tester (a model) found it, with the script `hosts-7`. [Stays in format 3](no-stays-in-format-3.md) caused it.

**How it shows.** A replica that has rebooted under this release goes back to 0.3.0, and is upgraded again. It calls its proof stale, and waits for three others as after a reboot. Nothing is lost.

**Cause.** 0.3.0 drops the stays when it next writes its vote record. The peers remember the replica's stay, so it takes that for another copy's.

**Fix.** A start takes the stays from the last vote record that has any. This release never drops them all, so only 0.3.0 writes a record without.
We rejected trusting a proof with no stay. That is also what a volume shows that left under 0.3.0, ran elsewhere under this release and came back rolled back.

**What is left.** Once 0.3.0 has trimmed the log past that record, the stays are gone. A file of their own would keep them, but it would have to follow the log's syncs, for a case that costs only a wait and ends with format 3.

**Tests.** In `scenarios.previous_hosts`: `going_back_and_forth_in_format_3_keeps_the_proof`. `it_keeps_the_proof_after_the_previous_release_has_trimmed_its_log` is expected to fail.
