# No snapshot ended with a heartbeat of over a second

`core2-6-no-snapshot-ends-with-a-heartbeat-over-a-second`

**Found by:** An outside tester (a model), on real processes at d131133.

**How it showed:** A new replica began thousands of snapshots, and finished none.

**Cause:** A source counted as lost once its last status was a fixed second old. Three other places had the same second.

**Fix:** All four use `Roster::word_lasts`, which is a second or four heartbeats, whichever is longer.

**Test:** `Transfers.ASnapshotEndsThoughHeartbeatsAreSecondsApart` in tests/sim/transfer_test.cpp.
