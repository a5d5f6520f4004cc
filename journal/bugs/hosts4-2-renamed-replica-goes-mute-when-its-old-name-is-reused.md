# A renamed replica went mute when its old name was reused

`hosts4-2-renamed-replica-goes-mute-when-its-old-name-is-reused`

**Found by.** An outside tester (a model), in this release's own fixes.

**How it showed.** A whole group stopped, over names that no file had any more.

**Cause.** A running replica went only by the name that it had started with.

**Fix.** If that leads elsewhere, it goes by the file's present name, as long as that has its port and leads to this machine. The present name does not come first, or a replaced process would take its successor's address on a shared machine.

**Test.** `scenarios.names.a_renamed_replica_outlives_its_old_name`.
