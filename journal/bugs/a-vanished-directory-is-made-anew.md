# A replica whose directory vanished made a new one, over its mark

An outside tester (a model) found it. Its script is `disk-7`.

**How it showed.** The directories were moved away and back. Meanwhile each replica had rejoined, so none believed its own files.

**Cause.** A checkpoint met the missing files before a sync of the log did, and took them for damage.

**Fix.** A running replica looks for its files before any rejoin, and exits if they are gone. The directory also checks that its path still leads to the folder that it locked, before it rejoins, pledges or erases. It costs nothing.

**Test.** `scenarios.vanished_files.a_replica_whose_directory_is_moved_away_stops_and_keeps_its_mark`.
