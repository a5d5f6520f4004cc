# An event left a written-off group, and sold on outside every backup

`groups8-4-written-off-event-moves-out-sells-on-and-backups-drop-it`. An outside tester (a model) found it on real processes.

**How it showed.** A group was written off with `--accept-loss`, started after all, and finished a move before it reached group 0. It then retired, being empty. The event sold on in the target,
to hosts with the older file. A backup succeeded, and had the event as archived, without those orders.

**Cause.** Only the source looked at a write-off. Group 0 ignores news of an event that it has archived, and a backup preferred an archived record to a whole copy.

**Fix.** Before group 0 archives anything, every other group logs the write-off, and from then on starts none of those events that comes from that group. A group that has had news of one since the command
traced it refuses, and the command is to be repeated. A backup fails if a whole copy's epoch is not below that of the archived record.

**Cost.** If the command is cut short and the group is kept after all, its events can leave it only by way of group 0. [A group that is added later](written-off-event-sells-in-a-later-group.md) knows of no write-off.

**Tests.** `scenarios.groups.no_event_leaves_a_group_with_which_it_was_written_off`, `scenarios.groups.a_backup_fails_while_a_written_off_event_lives_in_a_later_group`
and `Settlement.AWholeCopyYieldsOnlyToALaterArchiving`.
