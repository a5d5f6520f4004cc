# A failed erasure was hidden, and stopped the group later

`disk-5-hidden-write-failure-stops-the-group-later`

**Found by:** An outside tester (a model), on real processes at d131133.

**How it showed:** On full disks the payload stayed, nothing was logged, and the first sale after room had been made
stopped every replica.

**Cause:** The janitor and the reclaimer kept a failure for the next commit, which an idle replica never makes. A full
disk in a compaction was reported to nobody.

**Fix:** All three put it in one place, which the replica's thread looks at four times a second, and the janitor removes
its draft. Compactions that fall behind also no longer stop writes at 400 tables.

**Test:** `a_failed_erasure_stops_an_idle_replica_at_once` in tests/system/scenarios/disks_test.py;
`Failure.OfACompactionOnAFullDiskIsReported` and `OfCompactionsToKeepUpHoldsUpNoCheckpoint` in
tests/host/rocks/failure_test.cpp.
