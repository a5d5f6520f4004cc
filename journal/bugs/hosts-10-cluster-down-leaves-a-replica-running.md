# `cluster down` left a replica running

`hosts-10-cluster-down-leaves-a-replica-running`

**Found by.** An outside tester (a model), at d131133.

**How it showed.** After two `cluster up` at once, the record named the process that had lost the port.

**Cause.** Nothing locked the folder, and a process was started before it was recorded.

**Fix.** `up` and `down` lock the folder. A daemon waits until its record names it, and ends if its parent dies first. The record also names its folder, so `down` on a copy leaves the original alone.

**Test.** `scenarios.cluster_file.down_stops_all_that_two_ups_started`.
