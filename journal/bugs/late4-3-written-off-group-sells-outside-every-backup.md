# A written-off group that comes back sells outside every backup

`late4-3-written-off-group-sells-outside-every-backup`. An outside tester (a model) found it on real processes.

**How it showed.** A group was written off with `--accept-loss`, and then came back. It sold to a host with the older cluster file. A backup said that it was whole, and lacked the order.

**Cause.** A backup passes over each group that is written off. The group itself only begins to retire when it hears of the write-off, and keeps its events.

**Fix.** A leader that hears of the write-off logs it. From that entry on, the events that never left the group refuse every write but a pause, an erasure and an archive, and no move
freezes them. The leader then reads the catalogue, and the same goes for each event that had moved there and is archived. One that came after the write-off is still the cluster's, and sells.
Nothing is deleted, since the group has the only copy of the orders. A write pays one test of a flag.

A backup fails, and says why, if group 0 has heard from a written-off group that has not retired. If that group died again, no backup ever worked. Now `group retire --accept-loss` writes
it off again. One that is alive after all reports every 10 s, so backups fail again.

**What no fix reaches.** Take two runs. In both, a group has an event, has never reached group 0, and is cut off together with one web host, which asks for a hold.
In the second run the operator writes the group off meanwhile. No message crosses the cut, so the group and the host see the same in both, and whatever rule they follow gives the same answer.
The promise that no sale needs group 0 demands the hold in the first run. So it is given in the second. A rule can only forbid one of the two runs:

| Rule | What it gives up |
|---|---|
| A group sells only under a lease from group 0 | The promise, whenever group 0 is away for longer. Safety would also rest on clocks |
| A group sells only once group 0 has heard from it, which rules out a write-off | The promise, for each group after an upgrade or a restore, until group 0 is up and in its reach |
| No write-off while the group has a live event | `--accept-loss`. A cluster whose earlier restore left out a group could never take a backup again |

So the write-off is kept narrow. It is refused for a group that group 0 has heard from, as it does from each new leader, and without `--accept-loss` for one with a live event.
That flag is the operator's word that the group does not exist.

**Tests.** The scenarios in `groups_test.py` about a written-off group. `the_orders_of_a_written_off_group_are_exported_and_then_archived` takes the manual's way out.

**Later.** Format 4 took the second rule, [without its price](../enrolment.md). Those scenarios are now in `older_groups_test.py`.
