# A written-off group of format 4 stayed open when it returned, and backups failed

An outside tester (a model) suspected it, and a developer (a model) showed it on real processes, before any release. It has no script.

**How it showed.** Release 0.3.0 had switched a group that could not reach group 0, and this release had [written it off](switch-enrols-a-waiting-group.md). Then the group reached group 0. It stayed open, and every backup failed.

**Cause.** A group that hears of its write-off logs `WriteOffGroup` for itself, which makes it retire. Only format 3 has that entry, and the leader ignored the refusal.

**Could it sell?** No. It had no event when it was written off, group 0 reserves none there, and no event moves from format 5 to format 4. `upgrade finish` passes over it, so it keeps its format.
The second test tries creations and moves, with both releases and an old cluster file.

**Fix.** At that refusal the leader sets its group to retiring, as `group retire` would. Backups fail only until its bequest has arrived.

A group that returns under 0.3.0 still stays open, so the error of `backup` now names the command that retires it. We did not let group 0 ignore such a return.
It does not know the group's format, and one of format 3 may have taken an event from [another that was written off](written-off-group-of-format-3-sells-on.md).

**Tests.** `scenarios.write_offs.one_that_only_looks_the_same_retires_by_itself_if_it_reaches_group_0` and `under_the_previous_release_it_gets_no_event_and_backup_says_how_to_retire_it`.
