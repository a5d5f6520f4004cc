# Old hosts took away the proofs of a moved majority

**How it showed.** An outside tester (a model) booted three old hosts beside the group that had moved away from them. It answered nothing until they were stopped (script `core-7`).

**Cause.** Peers recorded a stay from any address. The old copy and the real replica outbid each other without end.

**Fix.** A vacated copy no longer starts. For any other, `Roster::is_stray` says whether a message comes from the process that this replica sends to: by its address, its name, or its echo of our statuses.
A stray is told the stays, so that it loses a stale proof, but its own are not recorded. Comparing names alone was rejected, since hosts behind NAT have different names for one place.
The cost is that a moved replica has no witness in a peer whose cluster file is still the old one.

**Test.** `scenarios.left_behind.old_hosts_that_boot_leave_a_moved_majority_alone`, which skips `vacate`, and `protocol.Stays.OfAStrayAreNotRecorded`.
