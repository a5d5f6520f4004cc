# A copy waited for a dead peer, and `vouch` refused to end the wait

An outside tester (a model) found it, with the script `hosts-5`.

**How it showed.** C was moved, E did not come back, and A, B and D elected a leader. C advised `vouch --vacated`, which refused and advised a start. So the group ran on three.

**Cause.** `--vacated` says two things: that these files are the newest, and that no original is left. A leader makes the first needless, so `vouch` refused both.

**Fix.** Beside a leader, `vouch --vacated` on moved files takes only the second. It deletes their proof and the record of the move. They then start as after a reboot, and hear witnesses.
To let the whole vouch pass was rejected, since it would trust files that need no trust. There is no cost.

**Test.** `scenarios.unfinished_move.a_copy_that_waits_for_a_dead_peer_joins_a_leader_by_the_advised_vouch`.
