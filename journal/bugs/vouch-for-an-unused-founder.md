# A receipt overturned the vouch for an unused founder

A developer (a model) found it while running the scenarios.

**How it showed.** An unused directory from `init` was vouched for, and the replica still waited for the others.

**Cause.** `vouch` gave such a directory the proof of any new incarnation, which a peer's receipt overturns. That went unseen while the replica could make do with fewer witnesses.

**Fix.** It records the operator's word, as for any other directory.

**Test.** `scenarios.vouch.set_aside_files_stay_while_they_hold_what_the_group_lacks`, which failed 6 times of 6.
