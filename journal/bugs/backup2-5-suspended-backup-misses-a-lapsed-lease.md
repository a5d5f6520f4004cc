# A suspended backup missed its lapsed lease

`backup2-5-suspended-backup-misses-a-lapsed-lease`. An outside tester (a model) found it on real processes.

**How it showed.** The command's host slept for 65 s, and an event moved to a group that was already copied. The backup kept a stale frozen copy, and reported success.

**Cause.** The lease ran by the group's log time, but the command judged it by its own monotonic clock, and a renewal silently began a new lease.

**Fix.** `RenewForBackup` is refused once the lease has lapsed, by the same time that lets a copy go. The last renewal, which ends the lease,
must be granted by every group. The command's arithmetic is gone. The cost: a group that loses its majority after its copy now fails the backup at once.

**Tests.** `BackupAmidChanges.AGroupSaysIfItHasNotKeptItsEventsAllTheTime`, `TicketService.ABackupsLeaseIsNotRenewedOnceTheClocksHaveSteppedPastIt`.
