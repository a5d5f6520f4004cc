# An interrupted `vouch` parted the state from its log

`operator-9-interrupted-vouch-splits-the-files`

**Found by:** An outside tester (a model), on real processes at d131133.

**How it showed:** `vouch` was killed between two renames, and a start set the returned state aside in another folder.
No later `vouch` joined them.

**Cause:** Nothing recorded that files were on their way back.

**Fix:** While they move, the identity says "clearing", under the name of the folder that they come from. A start or
another `vouch` then puts them back there, as after an interrupted rejoin, so no new stage or format was needed. The
learner's files, which `vouch` used to delete, are set aside too.

**Test:** `Vouch.CanBeRepeatedAfterAStartOnWhatItLeft` in tests/host/storage/mark_test.cpp, which cuts the power at
every step.
