# `replace` took the address of a freed spare for a repeat

An outside tester (a model) found it, with the script `operator-3-replace-to-an-earlier-spare`. 0.3.0 has it too. Nothing is lost.

**How it showed.** A place was replaced by a spare, and its data later moved elsewhere. A second `replace` to the spare said that it was done, but the old machine kept its vote, and the new one did not join.

**Cause.** The members still had the spare as the place's latest address, because a move of data changes only the cluster files. `replace` goes by that record to be safe to repeat.

**Fix.** A leader already recorded a voter's return to an address that it had left. It now records any address other than that of the last `replace`, if the voter and the leader's file agree on it.
The spare does not count as left, since a replica that rejoined there would then get no vote.
We rejected comparing the voter's name in `replace` itself. Hosts may spell an address differently, and a repeat would then take the new machine's vote.

**Cost.** One entry after such a move. A place that was never replaced logs nothing.

**Test.** `scenarios.moving_back.a_spare_that_a_move_has_freed_replaces_the_same_place_again`.
