# A restored catalogue named the wrong group for good

`moves-3-restored-catalogue-names-wrong-group`. An outside tester (a model) found it on real processes.

**How it showed.** An event moved between two groups that were already copied. After the restore `event list` named the target, and ignored the next move.

**Cause.** The catalogue is copied last, so it had an epoch from the lost future, and dropped every note below that.

**Fix.** The catalogue's epoch counts in the ruling, which therefore always replaces its entry. It costs nothing.

**Tests.** `BackupAmidChanges.TheCatalogueNamesTheGroupThatHasAnEvent`.
