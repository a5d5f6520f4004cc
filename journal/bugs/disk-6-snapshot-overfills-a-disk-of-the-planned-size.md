# A snapshot overfilled the disk, and blocked every start

`disk-6-snapshot-overfills-a-disk-of-the-planned-size`

**Found by:** An outside tester (a model), on real processes at d131133.

**How it showed:** A replica that had fallen behind filled a disk of the planned size, and could then not even open its
state.

**Cause:** A snapshot is staged beside the old state, which the manual's rule left out. And a start opened RocksDB,
which writes, before it removed any leftover.

**Fix:** A start first removes staged files and older states, and on a full disk also whatever an unfinished checkpoint,
compaction or wipe has left. A snapshot that fills the disk is deleted before the replica exits. The need for room is
unchanged, and the manual's rule now counts the volumes twice. Two ways to avoid that were weighed. Volumes differ
between replicas, so the receiver's own cannot be reused. Deleting the old state first would cost the replica its vote
and a copy of every sale, for a disk that is merely full; the operator can choose that, with an empty directory.

**Test:** `no_leftover_keeps_a_disk_full` and `a_snapshot_that_fills_the_disk_is_deleted_and_named` in
tests/system/scenarios/disks_test.py.
