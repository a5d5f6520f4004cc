# A retirement deleted a group that had just given a backup its lease

An outside tester (a model) found it, with the script `backup-7`.

**How it showed.** A backup and a retirement ran at once. The retirement did not wait, and the backup failed when it came to copy that group.

**Cause.** A replica decides to delete its files by the last state that it has seen, and a retired group still grants leases after that.

**Fix.** Once it has all its leases, the backup reads the roster again, and passes over each group that has made its bequest. Any other has logged the lease before it retires, so its replicas wait. That costs one read.
Refusing leases in a retired group would have had to wait for the switch. Passing over a group when its copy fails would cost each such backup a timeout.

**Test.** `scenarios.groups.a_backup_does_not_rely_on_the_lease_of_a_group_that_has_retired`.
