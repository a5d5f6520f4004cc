# A failed `stat` was taken for damage

`core2-4-a-failed-stat-is-taken-for-damage`

**Found by:** An outside tester (a model), on real processes at d131133.

**How it showed:** One EIO at start made an intact replica give up its vote and its files.

**Cause:** RocksDB reports a failed look at a table as corruption, with the real error only in the text.

**Fix:** Corruption that quotes an I/O error, other than a missing file, is an error of the disk, so the replica exits
with 1. The format's version is now also read before the runs, which in a later format would have looked like damage.
An EIO that RocksDB asserts against has [its own entry](rocksdb-asserts-on-a-disk-error.md).

**Test:** `Damage.AFileThatCannotBeExaminedIsAnErrorOfTheDisk` and `AnotherVersionOrASecondUserIsNotTakenForDamage` in
tests/host/rocks/damage_test.cpp.
