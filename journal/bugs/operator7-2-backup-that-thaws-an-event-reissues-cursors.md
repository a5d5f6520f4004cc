# A backup that thawed an event gave out cursors again

`operator7-2-backup-that-thaws-an-event-reissues-cursors`. An outside tester (a model) found it on real processes.

**How it showed.** An event moved during a backup, and a hold of it was then bought. In the restored cluster that sale's cursor stood for the hold's expiry, so a viewer who had it was not told to reload.

**Cause.** The backup kept the source's frozen copy, and woke it. Waking writes the expiries and the steps of the clocks since the freeze, and those took the next cursors. The numbers leapt only later, at the restore.

**Fix.** The event's numbers leap before it is woken. It costs nothing. A backup that was taken earlier keeps such cursors.

**Tests.** `TicketService.ABackupThatThawsAnEventUsesNoCursorThatItsTargetGaveOut`.
