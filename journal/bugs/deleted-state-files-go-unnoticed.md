# A replica confirmed sales after files of its state were deleted

An outside tester (a model) found it. Its script is `disk-3`. [The single deleted file](emptied-directory-still-votes.md) was already known.

**How it showed.** With every file under `state/` deleted, checkpoints went on succeeding. After a restart the group was gone.

**Cause.** The watch asked only that `state/` had some entry, and RocksDB appends to its open manifest.

**Fix.** The replica asks RocksDB which files the next open needs, and looks for those and its payload files. It does so after each checkpoint, and before it reports a sync. The log does the same for older segments. A payload file is created only at offset 0.
A look at every sync would cost milliseconds with thousands of files, so each look is followed by a rest 200 times as long, and at most 2 s. A sale within that rest is still confirmed, but is in the log, which is not trimmed. `inotify` has a low limit for each user, and misses other hosts' changes.

**Test.** `scenarios.vanished_files.a_state_that_keeps_only_its_folders_stops_its_replica` and `one_deleted_table_stops_its_replica`, `Damage.AFileThatIsDeletedFailsTheNextCommit`, `OnRealDisk.StopsOnceAnOlderSegmentIsDeleted`.
