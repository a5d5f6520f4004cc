# After an erasure, a backup needed 256 MiB

`operator5-1-backup-fails-under-256-mib-free`. An outside tester (a model) found it on real processes.

**How it showed.** A backup of 10 KB failed on a volume with 200 MiB free, and blamed the disk.

**Cause.** It rewrites its copy without the erased payloads, and that rewrite kept the reserve that a running replica needs.

**Fix.** It keeps none. It costs nothing.

**Tests.** `scenarios.restore.a_backup_after_an_erasure_needs_only_room_for_its_copies`.
