# A written-off group that comes back sells outside every backup (half open)

`late4-3-written-off-group-sells-outside-every-backup`. An outside tester (a model) found it on real processes.

**How it showed.** A group was written off with `--accept-loss`, and then came back. It sold to a host with the older cluster file. A backup said that it was whole, and lacked the order.

**Cause.** A backup passes over each group that is written off. The group itself only begins to retire when it hears of the write-off, and keeps its events.

**Fix.** A backup fails, and says why, if group 0 has heard from a written-off group that has not retired. The cost is that no backup works until the operator has archived that group's events.

**Still open.** The group goes on selling, and a backup cannot know of one that has not reached group 0. To stop the sales, the group must freeze or archive its own events, which changes
what its log does and may destroy the only copy of their orders. That was not tried, for lack of time to test it.

**Tests.** In `groups_test.py`: `a_backup_fails_until_a_written_off_group_that_came_back_has_retired`, and `a_written_off_group_that_came_back_stops_selling`, which is expected to fail.
