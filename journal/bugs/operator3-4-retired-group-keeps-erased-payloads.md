# A retired group kept its buyers' payloads

`operator3-4-retired-group-keeps-erased-payloads`. An outside tester (a model) found it on real processes.

**How it showed.** The operator stopped a retired group at once, as the command said. Its files still held payloads that were later erased.

**Cause.** The source's erasure takes minutes to an hour, and the procedure stopped it sooner and never said what to do with the disks.

**Fix.** `group retire` ends by dismissing each replica, which agrees only if its own state says that the group has retired. It then deletes its log and its state.
The command names those that it could not reach. To make it wait for the erasure was rejected: that takes up to an hour.

At first a replica deleted them only as it stopped, which [was not enough](retired-replica-keeps-its-files.md).

**Tests.** `scenarios.groups.a_retired_group_leaves_no_payload_behind`.
