# A restored reservation was archived when its group retired

`backup4-4-restored-reservation-is-archived-at-retirement`. An outside tester (a model) found it on real processes.

**How it showed.** An event was created and moved after both groups had been copied. After the restore its birthplace retired, and the event was archived unborn.

**Cause.** A bequest took every record of an event that was not elsewhere for that of an archived one.

**Fix.** It asks the inventory. The heir awaits an event that has yet to be created, as it does one without a record. It costs nothing.

**Tests.** `BackupAmidChanges.AnEventThatIsListedButMissingOutlastsItsGroup`.
