# The balancer and the operator's commands did not learn of a `replace`

`operator3-7-drain-does-not-follow-a-replaced-machine`. An outside tester (a model) found it on real processes.

**How it showed.** A drain stood still while a new machine led the group and group 0's cluster file was older. `hand-over` with that file found no leader.

**Cause.** The operator's client called only the names in its file, though each status has the membership.

**Fix.** The search for a leader, and the balancer's watch, follow the membership of any ready replica. `status` still lists the file's machines.

**Tests.** `scenarios.moves.a_drain_and_a_hand_over_follow_a_machine_that_their_files_lack`.
