# A retirement overtook a backup that had begun

`groups8-3-retirement-overtakes-a-backup-that-has-begun`. An outside tester (a model) found it on real processes. [An earlier fix](retired-replica-keeps-its-files.md) caused it.

**How it showed.** One group was slow to give a backup its lease. Another retired meanwhile, and the backup failed since that one did not answer.

**Cause.** The backup read the list of groups once, and a retired group no longer answers until it is stopped.

**Fix.** If it cannot get its leases it reads the list again, and asks anew without the groups that have retired. Nothing has been copied by then.

**Tests.** `scenarios.groups.a_backup_passes_over_a_group_that_retires_before_its_lease`.
