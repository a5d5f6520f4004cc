# A written-off event sells in a group that was added later

`written-off-event-sells-in-a-later-group`. A developer (a model) found it while fixing [groups8-4](groups8-4-written-off-event-moves-out-sells-on-and-backups-drop-it.md), and showed it on real processes.

**How it shows.** A group is written off with `--accept-loss`, and runs after all without reaching group 0. Another group is added, the first one's cluster file comes to list it, and an operator moves an
event there. The event sells on, to hosts whose file lists the written-off group. Backups fail and name it, until it is archived.

**Cause.** The write-off is logged in the groups that there are. A new group begins with no state.

**What was tried.** The fix of groups8-4 closes it for all other groups, and for backups. The rest would need a new group to take no event until group 0 has told it of every write-off, which was not built.

**Fix.** From format 4, a group that can be written off [has no events](../enrolment.md).

**Tests.** `scenarios.groups.a_written_off_event_does_not_sell_in_a_later_group`.
