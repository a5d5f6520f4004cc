# An erased payload stayed in a snapshot that was given up

`disk-1-erased-payload-stays-in-an-abandoned-snapshot`

**Found by:** An outside tester (a model), on real processes at d131133.

**How it showed:** It lay in `state/staged/` until the replica restarted.

**Cause:** Staged files were discarded only when the next fetch began.

**Fix:** Dropping a fetch discards them. A lead nearby was real too: after a long tail had been truncated, a wipe of the
log waited for the index to pass that tail, which under a slow sale could take days. The eraser now tells the log where
it ends.

**Test:** `Transfers.ASnapshotThatIsGivenUpLeavesNoFiles` in tests/sim/transfer_test.cpp;
tests/replication/protocol/eraser_test.cpp.
