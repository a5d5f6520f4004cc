# An empty group retired under a backup

`operator7-3-empty-group-retires-under-a-backup`. An outside tester (a model) found it on real processes.

**How it showed.** `group retire` of a drained group returned during a backup, and said to stop its replicas. The backup then failed, since that group did not answer.

**Cause.** Only events that leave a group waited for a backup's lease, and an empty group has none.

**Fix.** A replica says that it has a lease when it is asked to delete its files, and the command waits until it has none. That takes 2 s longer than the backup.
It reads from the group meanwhile, since log time stands still in an idle one, and a dead backup's lease would never lapse.

**Tests.** `BackupAmidChanges.TheRetirementOfAnEmptyGroupWaitsForIt` and `ARetirementOutwaitsOneThatHasDied`. `AGroupThatRetiresMeanwhileIsRestoredOpen` ran the command inside its backup, and now takes the command's steps itself.
