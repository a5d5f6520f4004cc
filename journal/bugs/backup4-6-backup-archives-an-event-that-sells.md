# A backup archived an event that was selling

`backup4-6-backup-archives-an-event-that-sells`. An outside tester (a model) found it on real processes.

**How it showed.** A restore by d131133 had left an event selling but archived in the catalogue, and another took its name. After the upgrade each backup dropped it, with its orders.

**Cause.** The settlement took the catalogue's word that the event had been archived after its group was copied.

**Fix.** A backup drops a whole copy only if the event's own group says that it is archived. A restore cannot ask, so it drops none. The cost is that an event which
lost its name during one of d131133's backups comes back under its ID, as it did with that release.

**Tests.** `BackupAmidChanges.AnEventThatSellsIsKeptThoughItHasLostItsName`.
