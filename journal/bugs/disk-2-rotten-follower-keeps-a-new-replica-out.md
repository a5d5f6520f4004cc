# A damaged follower kept a new replica out

`disk-2-rotten-follower-keeps-a-new-replica-out`

**Found by:** An outside tester (a model), on real processes at d131133.

**How it showed:** The new replica fetched and refused the same follower's snapshot without end.

**Cause:** The outcome of an install never reached the choice of a source, or the source itself.

**Fix:** The receiver passes over that source, names it, and tells it. The source reads all its files. If they are
damaged it gives no more copies, `status` warns, and it rejoins, but only once all the others are ready: in a group of
three, the new replica could not be admitted without its vote.

**Test:** `a_new_replica_passes_over_a_damaged_source_which_then_rejoins` in tests/system/scenarios/disks_test.py;
`Damage.IsFoundOnRequestInAStateThatIsInUse` in tests/host/rocks/damage_test.cpp.
