# `cluster down` left a replica running, as a second tester found

`operator-10-cluster-down-leaves-a-replica-running`

**Found by.** An outside tester (a model), at d131133.

**How it showed.** As in [hosts-10](hosts-10-cluster-down-leaves-a-replica-running.md).

**Cause.** The same.

**Fix.** The same.

**Test.** `scenarios.cluster_file.down_stops_all_that_two_ups_started`.
