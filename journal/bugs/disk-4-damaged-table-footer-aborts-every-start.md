# A damaged footer aborted every start

`disk-4-damaged-table-footer-aborts-every-start`

**Found by:** An outside tester (a model), on real processes at d131133.

**How it showed:** Eight bad bytes near the end of a table ended each start with SIGABRT and no message.

**Cause:** A footer has no checksum, and RocksDB allocates the sizes in it before anything is verified.

**Fix:** Whenever RocksDB opens a table, the file layer first checks that both blocks named in the footer lie within the
file. That covers received snapshots and backups too. Verifying whole tables first would need the manifest's checksums,
which RocksDB gives only once it is open.

**Test:** `Damage.AFooterThatNamesAHugeBlockIsReported` in tests/host/rocks/damage_test.cpp.
