# A written-off group that comes back sells outside every backup

`late4-3-written-off-group-sells-outside-every-backup`. An outside tester (a model) found it on real processes.

**How it showed.** A group was written off with `--accept-loss`, and then came back. It sold to a host with the older cluster file. A backup said that it was whole, and lacked the order.

**Cause.** A backup passes over each group that is written off. The group itself only begins to retire when it hears of the write-off, and keeps its events.

**Fix.** A leader that hears of the write-off logs it. From that entry on, the events that never left the group refuse every write but a pause, an erasure and an archive, and no move
freezes them. The leader then reads the catalogue, and the same goes for each event that had moved there and is archived. One that came after the write-off is still the cluster's, and sells.
Nothing is deleted, since the group has the only copy of the orders. A write pays one test of a flag.

A backup fails, and says why, if group 0 has heard from a written-off group that has not retired. If that group died again, no backup ever worked. Now `group retire --accept-loss` writes
it off again. One that is alive after all reports every 10 s, so backups fail again.

**What no fix reaches.** Until it has reached group 0, the group has seen nothing that a group which is merely cut off has not. To stop then, every group would have to stop without group 0.
`--accept-loss` is the operator's word that the group does not exist.

**Tests.** The scenarios in `groups_test.py` about a written-off group. `a_written_off_group_that_cannot_reach_group_0_stops_selling` is expected to fail.
