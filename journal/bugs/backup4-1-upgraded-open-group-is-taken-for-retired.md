# A group that sold was taken for retired

`backup4-1-upgraded-open-group-is-taken-for-retired`. An outside tester (a model) found it on real processes.

**How it showed.** d131133 had restored a group as open, but closed in the catalogue. After the upgrade every backup failed, and a frozen copy thawed beside that group, so that a seat was sold twice.

**Cause.** Two new rules trusted the list of closed groups, which until then had only steered new events.

**Fix.** The catalogue keeps why a group is closed. Only a bequest in an entry of format 3 proves it. For an older closure, group 0 refuses an attempt only if the asker's cluster file also says that the group has retired, and a backup goes by its file. A new leader that has read its group as open has such a closure lifted, but safety does not wait for that. It costs each new leader one read.

**Tests.** `Heir.AGroupThatAnEarlierReleaseClosedMayStillSell` and `Heir.ALateNoteDoesNotReopenAGroupThatHasRetired`.
