# An event left a written-off group, and sold on outside every backup (open)

`groups8-4-written-off-event-moves-out-sells-on-and-backups-drop-it`. An outside tester (a model) found it on real processes.

**How it shows.** A group is written off with `--accept-loss`, starts after all, and finishes a move before it reaches group 0. It then retires, being empty. The event sells on in the target,
to hosts with the older file. A backup succeeds, and has the event as archived, without those orders.

**Cause.** Only the source looks at a write-off. Group 0 ignores news of an event that it has archived, and a backup prefers an archived record to a whole copy.

**Left to try.** No fix has been attempted. The backup could fail if a whole copy's epoch is not below that of the archived record. And the write-off could be logged in every other group, all of which
must answer for it anyway, so that each refuses the archived events.

**Tests.** `scenarios.groups.an_event_that_left_a_written_off_group_stops_selling`, which is expected to fail.
