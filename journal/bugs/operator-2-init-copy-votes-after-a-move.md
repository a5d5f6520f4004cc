# A copy from `init` voted in a group that had sold

`operator-2-init-copy-votes-after-a-move`

**Found by:** An outside tester (a model), on real processes at d131133.

**How it showed:** After a move, one machine started on its unused directory while the others were rejoining. It became
a voter, an election lost a sale, and the last copies were deleted with `set-aside/`.

**Cause:** The roll call took "term 0" for "never saw an election", and a replica that has set its files aside is in
term 0 again.

**Fix:** Only a founder's answer counts, and the roll call waits for any other. `vouch` refuses an unused directory if a
running peer has a later term or set-aside files. Those files are now deleted only once the group has all that they hold
(see ../set-aside-files.md). Cost: a new group in which one machine starts on an empty directory no longer begins by
itself, and needs `vouch` for a majority.

**Test:** `a_copy_from_init_does_not_vote_beside_replicas_that_rejoin` and the two `set_aside_files` tests in
tests/system/scenarios/vouch_test.py.
