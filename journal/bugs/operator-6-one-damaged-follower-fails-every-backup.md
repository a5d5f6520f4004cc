# One changed bit failed every backup

`operator-6-one-damaged-follower-fails-every-backup`

**Found by:** An outside tester (a model), on real processes at d131133.

**How it showed:** Each try took the same follower, which never learnt of its damage.

**Cause:** That of disk-3-rotten-follower-fails-every-backup.

**Fix:** Each copy is loaded as soon as it is made. If it is damaged, the command names the replica, has it check itself
as in disk-2-rotten-follower-keeps-a-new-replica-out, and copies another. Cost: a backup loads each group once more.

**Test:** `a_backup_passes_over_a_damaged_replica_which_votes_while_it_is_needed` in
tests/system/scenarios/disks_test.py.
