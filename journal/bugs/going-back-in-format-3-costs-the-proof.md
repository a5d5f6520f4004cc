# In format 3, going back to 0.3.0 and upgrading again costs the proof (open)

An outside tester (a model) found it, with the script `hosts-7`. [Stays in format 3](no-stays-in-format-3.md) caused it.

**How it shows.** A replica that has rebooted under this release goes back to 0.3.0, and is upgraded again. It calls its proof stale, and waits for three others as after a reboot. Nothing is lost.

**Cause.** 0.3.0 drops the stays when it next writes its vote record. The peers remember the replica's stay, so it takes that for another copy's.

**Why it is open.** A proof with no stay, beside peers that know of one, is also what a volume shows that left under 0.3.0, ran elsewhere under this release and came back rolled back. To trust it would sell seats twice.
Telling the two apart needs the stay in a file that 0.3.0 leaves alone. We have not tried that.

**Test.** `scenarios.previous_hosts.going_back_and_forth_in_format_3_keeps_the_proof` is expected to fail.
