# Commands asked for a cluster file that did not exist

`backup4-2-upgraded-cluster-asks-for-a-file-that-does-not-exist`. An outside tester (a model) found it on real processes.

**How it showed.** d131133 had restored a backup that lacked a group. After the upgrade `backup`, `replace` and `add-group` refused for good. A group that was added and never started stopped every backup too.

**Cause.** Only a group itself, or a restore, could close a group that the cluster knew of.

**Fix.** `group retire` writes off a group that group 0 has never heard from. It asks the others where each event is, and archives live events only with `--accept-loss`. Silence proves nothing, so a write-off never thaws a frozen copy, a backup fails on such a copy, and a group that turns up later retires by itself. `group retire` now needs group 0 even if the file already says retired.

**Tests.** `Heir.ItNeverRefusesForAGroupThatWasWrittenOff`, and the three scenarios in groups_test.py about writing off.
