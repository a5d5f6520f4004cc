# A restored event could not be reached, and was then in two groups

`moves-7-restored-event-unreachable-then-in-two-groups`. An outside tester (a model) found it on real processes.

**How it showed.** Its birthplace was added during the backup, and it moved to a group that was copied. The restored cluster had no such birthplace, and `add-group` gave the number out again.

**Cause.** Nothing asked whether an event's birthplace was among the backup's groups.

**Fix.** A backup fails if its copies know of a group that it lacks, as a birthplace, as a move's other end or in [the roster](../roster-of-groups.md). The cost: a backup
during which a group is added has to be taken again. Copying the new group too would need its addresses, and a lease from before it began.

**Tests.** `BackupAmidChanges.ItFailsIfAGroupIsAddedMeanwhile`.
