# `vouch` counted waiting replicas as voters

`core4-2-vouch-counts-waiting-replicas-as-voters`. An outside tester (a model) found it on real processes.

**How it showed.** Three rebooted replicas waited for a fourth, which had lost its mark. `vouch` refused it, since the three "can elect a
leader".

**Cause.** It asked only whether they were members.

**Fix.** One that waits for witnesses cannot vote.

**Test.** `scenarios.rollback.a_moved_replica_is_vouched_for_while_three_wait_for_it`.
