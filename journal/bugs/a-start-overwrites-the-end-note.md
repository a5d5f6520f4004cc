# A start before the vouch hid that a copy had broken off

An outside tester (a model) found it while trying the fixes for 0.4.0.

**How it showed.** The start set the files aside. `vouch` brought them back without `--accept-loss`, and a seat sold twice.

**Cause.** `log-end` stayed in the directory, where the next life wrote over it.

**Fix.** It goes aside with its segments, and comes back with them.

**Test.** `scenarios.blind_guards.a_start_before_the_vouch_does_not_hide_that_the_copy_broke_off`.
