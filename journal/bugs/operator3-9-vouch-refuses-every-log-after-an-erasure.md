# After an erasure, `vouch` called every log damaged

`operator3-9-vouch-refuses-every-log-after-an-erasure`

**Found by:** An outside tester (a model), on real processes at d131133.

**How it showed:** A quiet group that had archived an event was moved. `vouch` refused all five intact logs for a missing
segment, and so did `dump-log` without `--marks`.

**Cause:** Without a mark, the reader learnt of trims only from each file's first frame. A wipe begins a segment, trims in
a later frame, and then overwrites the segment that the first frame still names.

**Fix:** Without a mark, the reader first goes through the newest segment for its last trim.

**Test:** `Vouch.TakesALogWhoseOlderSegmentsWereWiped` in tests/host/storage/mark_test.cpp.
