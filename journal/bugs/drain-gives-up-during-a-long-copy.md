# `group drain` gave up during a long copy, after one failed move

An outside tester (a model) found it by reading.

**How it showed.** One move out of the group failed. Another took over 30 s, and the command ended with "keeps trying", although that event was on its way.

**Cause.** After a failure a group counts no move as under way, so that moves which fail again and again do not pass for progress. Only setting its state forgets the failure.

**Fix.** Before it gives up, the command sets the state again, and goes on if a move is under way. It does that once for each event that leaves, so moves that keep failing still end it, at most one move and 30 s later.
Counting every claimed move would let those keep it waiting for ever.

**Test.** `scenarios.drains.a_drain_outlasts_a_long_copy_after_another_move_has_failed`.
