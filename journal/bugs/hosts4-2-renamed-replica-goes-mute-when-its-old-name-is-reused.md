# A renamed replica went mute when its old name was reused

`hosts4-2-renamed-replica-goes-mute-when-its-old-name-is-reused`

**Found by.** An outside tester (a model), in this release's own fixes.

**How it showed.** A whole group stopped, over names that no file had any more.

**Cause.** A running replica went only by the name that it had started with.

**Fix.** It takes the file's name as its own once that leads to the address and port which it has. Taking any name that leads to its machine would let a replaced process take its successor's address there.

**Test.** `scenarios.names.a_renamed_replica_outlives_its_old_name`.
