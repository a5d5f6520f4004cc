# A step of the clocks ended a backup's lease unseen

`operator3-6-clock-step-ends-a-backups-lease-unseen`. An outside tester (a model) found it on real processes.

**How it showed.** The replicas' clocks were set forward by 90 s during a backup. An event then moved, and the backup kept a stale copy of it.

**Cause.** That of [the suspended backup](backup2-5-suspended-backup-misses-a-lapsed-lease.md): two clocks judged one lease.

**Fix.** The same: only the group judges it. Such a backup fails.

**Tests.** `TicketService.ABackupsLeaseIsNotRenewedOnceTheClocksHaveSteppedPastIt`.
