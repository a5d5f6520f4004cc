# A backup left out a group that was added later

`operator-1-backup-omits-added-group`. An outside tester (a model) found it on real processes.

**How it showed.** With a cluster file from before `add-group`, `backup`, `verify-backup` and `restore` all reported success. Every event that was created
in the added group was gone, and its seats were sold again.

**Cause.** The caller's file was taken for the list of groups, and nothing compared the catalogue with the copies.

**Fix.** A backup first asks group 0 for [the roster](../roster-of-groups.md). Its copies are then searched for any group that they mention and the backup lacks,
and `verify-backup` and `restore` do the same. `status` warns of such a file. The cost: a restore loads each group once more, and an incomplete
backup needs `--accept-loss`. Refusing it outright would have left the owner of such a backup with nothing.

**Tests.** `scenarios.groups.a_backup_with_an_old_file_fails`, `BackupAmidChanges.OneThatLacksAGroupIsRestoredOnlyIfTheLossIsAccepted`.
