# A change of leader failed a backup at once

`operator9-4-hand-over-fails-a-backup-at-once`. An outside tester (a model) found it on real processes.

**How it showed.** While a healthy group handed over its lead, some backups ended with "no replica of group 0 could be copied", and had tried none.

**Cause.** The backup looked once for ready replicas. Between two terms there is none.

**Fix.** It looks again before each source, and for up to 5 s while no untried one is ready.

**Cost.** A backup that has no source left while a replica is down fails 5 s later.

**Tests.** `Sources.AReplicaThatBecomesReadyLaterIsTried`.
