# A replica called its damaged manifest sound

An outside tester (a model) found it. Its script is `disk-2`.

**How it showed.** A backup skipped the replica, which then checked its state and found nothing.

**Cause.** The check of RocksDB's manifest was empty, and `CURRENT` had none.

**Fix.** The check opens the folder read-only, and requires the newest write to be there. Parsing the manifest ourselves would repeat RocksDB's code, and miss `CURRENT`. Each start, copy and background pass costs one more open.

**Test.** `scenarios.vanished_files.a_damaged_manifest_is_found_while_the_replica_runs`.
