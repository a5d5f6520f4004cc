# A new machine kept to a damaged source

`operator-7-new-machine-keeps-to-a-damaged-source`

**Found by:** An outside tester (a model), on real processes at d131133.

**How it showed:** A replaced machine refused one follower's snapshot 500 times a minute, and never asked the leader.

**Cause:** That of disk-2-rotten-follower-keeps-a-new-replica-out.

**Fix:** The receiver passes over that source, names it, and tells it. The source reads all its files. If they are
damaged it gives no more copies, `status` warns, and it rejoins, but only once all the others are ready: in a group of
three, the new replica could not be admitted without its vote.

**Test:** `a_new_replica_passes_over_a_damaged_source_which_then_rejoins` in tests/system/scenarios/disks_test.py.
