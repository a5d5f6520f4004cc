# `replace` took the address of a freed spare for a repeat (open)

An outside tester (a model) found it, with the script `operator-3-replace-to-an-earlier-spare`. 0.3.0 has it too. Nothing is lost.

**How it showed.** A place was replaced by a spare, and its data later moved elsewhere. A second `replace` to the spare said that it was done, but the old machine kept its vote, and the new one did not join.

**Cause.** The members still had the spare as the place's latest address, because a move of data changes only the cluster files. `replace` goes by that record to be safe to repeat.

**Attempt.** In ee130897 a leader recorded any address other than that of the last `replace`, if the voter and the leader's file agreed on it. That mended the script.
But a tester (a model) gave `replace` one spelling of an address and the hosts another (script `calloff-2`). The leader took that for a move, and a repeat of `replace` then took the new machine's vote.
That is worse than the bug, so we undid it. Names alone cannot tell the two cases apart: a fix must record which voter a `replace` brought in.

**What to do.** Steps 2 and 3 of the runbook end it: stop the old machine, and give every host the new file.

**Test.** `scenarios.moving_back.a_spare_that_a_move_has_freed_replaces_the_same_place_again` is expected to fail.
