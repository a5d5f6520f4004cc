# A refused move hid an event from clients with an older file

`moves-6-refused-move-hides-event-from-older-files`. An outside tester (a model) found it on real processes.

**How it showed.** After a move to group 0 was refused, a client whose file had only group 0 timed out for good.

**Cause.** The refusal pointed group 0's record at the source, whose addresses it learnt only from an `Open` that it accepted.

**Fix.** Each step to another group, but for a piece, carries its sender's addresses, and the receiver keeps them. A leader also tells the groups that it has dealt with when it begins and when its addresses change, since `replace` left the stored ones stale. That is one entry in each.

**Tests.** `MoveScripts.ARefusedMoveLeavesATrailForACallerThatKnowsOnlyTheFirstGroup`, `scenarios.moves.a_group_passes_on_another_ones_new_address`.

**Its script** adds two groups to a cluster that has not started, which is now refused, so it exits with 2. With group 0 started first it exits with 0. The refusal is necessary. A stopped cluster looks the same
as one that this host cannot reach, and another host may have given out the number meanwhile. Two groups under one number would both take its events, and no backup would hold the second. `init` founds any number of groups without a running cluster.
