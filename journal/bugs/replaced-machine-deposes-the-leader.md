# Each boot of a replaced machine cost an election

**How it showed.** An outside tester (a model) booted a replaced machine five times, and counted five elections. Its log advised `vouch` (script `votes-11`).

**Cause.** Peers testified to it but sent it no statuses. So it had witnesses, heard no leader, and began a new term.

**Fix.** A [stray](old-hosts-outbid-a-moved-replica.md) gets no testimony, and logs that its peers look for it elsewhere. A check in the old machine itself was rejected, since that machine may run an old release. It costs nothing.

**Test.** `scenarios.left_behind.a_replaced_machine_that_boots_begins_no_term`.
