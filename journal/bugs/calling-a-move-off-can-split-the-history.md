# Calling a move off can stop the group as diverged

An outside tester (a model) found it while trying the fixes for 0.4.0.

**How it showed.** A majority's copies elected a leader and sold nothing. After the advised second `vouch --vacated`, every replica stopped as diverged in 7 runs of 30, and the runbook for that needed `--accept-loss`. No sale was lost. 0.3.0 diverges too, in 5 of 12.

**Cause.** The copies and the originals each logged entries of their own at the same places.

**Fix.** None was tried: **this is open.**

**Test.** None for this form. `scenarios.unfinished_move` has the one in which the copies never voted.
