# A write-off that group 0 refused still shut the group's events out

`groups10-1-refused-write-off-strands-live-events`. An outside tester (a model) found it on real processes. The fix of [groups8-4](groups8-4-written-off-event-moves-out-sells-on-and-backups-drop-it.md) caused it.

**How it showed.** Group 0 first heard from a group while `group retire --accept-loss` waited 10 s for it. The command was refused, but the group's events could then move only to group 0.

**Cause.** The command told the other groups before group 0 refused, though it had just read that the group had begun.

**Fix.** It stops at that read. A group that begins between the read and the last step is still treated as after a command that was cut short.

**Tests.** `scenarios.groups.a_write_off_that_comes_too_late_shuts_no_event_out`.
