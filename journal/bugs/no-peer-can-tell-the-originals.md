# A move was called off, and nobody could tell the originals that their copies had sold

An outside tester (a model) found the first form, with the script `last-1-calling-a-move-off-beside-0.3.0`. The second was known from `hosts-4`, and a developer (a model) found the third by asking where else the same holds.

**How it showed.** The copies sold a seat. The operator vacated them and vouched for the originals, which held that seat again. The manual said that the originals would say if they were left behind.

**Cause.** An original holds the same bytes whether or not its copy has run, so only a peer can tell it. Where none could, the originals took the silence for a no:

1. In format 3, peers that run 0.3.0 record no line, and those of this release forget it if they go back.
2. With `--vacated` the originals did not wait for the peers that knew. The group then stopped when one returned.
3. If every replica had moved, as to another site, no peer was left at all.

**Fix.** A guard that cannot tell refuses, unless the operator gives `--accept-loss`. `vouch` knows a call-off by the vacated mark that has seen this very log, and notes it in the move record. So a second vouch and every start know it too.
It refuses the first two forms, and a group of one. It cannot see the third, since the other hosts are stopped. So the originals say in their answers that they were away, and begin no line until a voter has answered that was not. If none does, `status` names the vouch.

| Rejected | Why |
|---|---|
| Ask for `--accept-loss` at every call-off | Where a peer can tell, the flag would be given by habit, and it also takes a short log |
| In format 3, refuse only beside a peer of 0.3.0 | That peer may have been upgraded since the copies ran |
| Have copies ask peers of 0.3.0 to record their line | Those would then write what 0.2.0 takes for damage, and a copy that itself runs 0.3.0 begins no line |
| Let `vacate` on the copy say whether it has run | That is only a warning, and the copy may be gone |

**Cost.** In those cases a harmless call-off takes `--accept-loss` too. So does `vacate` and then `vouch` for all replicas under the same marks, which 0.3.0 allowed.

**What is left.** An original that was never vacated, or is copied to yet another host, shows no call-off. Nor does one whose mark was deleted. To vouch for it after its copy has run is to vouch for an old disk.

**Tests.** `scenarios.previous_hosts.originals_that_no_peer_would_tell_of_their_copies_get_no_plain_vouch`. In `scenarios.unfinished_move`: `originals_do_not_skip_the_peers_...`, `originals_that_were_all_moved_...` (two) and `the_original_of_a_lone_replica_gets_no_plain_vouch`. `Stays.AReturnBeginsALineOnly...` has the rule.
