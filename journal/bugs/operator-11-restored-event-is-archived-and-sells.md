# An event was restored both archived and on sale

`operator-11-restored-event-is-archived-and-sells`. An outside tester (a model) found it on real processes.

**How it showed.** It was archived between the copies of its group and of the catalogue. Restored, it granted holds while its name was free, so
repeating its creation put the same seats on sale twice.

**Cause.** Settlement looked only at events that had moved, and never at the catalogue.

**Fix.** Each entry of the catalogue is a stake too, and a ruling says whether the event is archived. A whole copy stays, and is listed as live
again. Archiving it in every case would have been simpler, but `RetireEvent` can be sent without `Archive`, and a backup would then drop live orders.
Only if a new event has taken its name is it archived. A restore settles again, which mends older backups. A group that retired meanwhile is opened in the catalogue.

**Tests.** `BackupAmidChanges.AnEventIsRestoredEitherLiveOrArchived`, `AGroupThatRetiresMeanwhileIsRestoredOpen`.
