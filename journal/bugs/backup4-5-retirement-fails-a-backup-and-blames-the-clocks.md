# A retirement failed a backup, which blamed the clocks

`backup4-5-retirement-fails-a-backup-and-blames-the-clocks`. An outside tester (a model) found it on real processes, and so did CI.

**How it showed.** An empty group retired during a backup, which then said that the group's lease had lapsed.

**Cause.** The backup's client followed the cluster file, and refused calls to the retired group by itself. Any refusal was read as a lapse.

**Fix.** The backup keeps the file that it began with, and only `expired` counts as a lapse. It costs nothing.

**Tests.** `BackupAmidChanges.AGroupThatRetiresMeanwhileIsRestoredOpen`.
