# A retired group kept its buyers' payloads

`operator3-4-retired-group-keeps-erased-payloads`. An outside tester (a model) found it on real processes.

**How it showed.** The operator stopped a retired group at once, as the command said. Its files still held payloads that were later erased.

**Cause.** The source's erasure takes minutes to an hour, and the procedure stopped it sooner and never said what to do with the disks.

**Fix.** `group retire` ends by dismissing each replica, which agrees only if its own state says that the group has retired. It deletes its log and its state when it is told to stop.
Until then it answers callers and backups, and erases as usual. The command names those that it could not reach. To make it wait for the erasure was rejected: that takes up to an hour.

A replica that is killed within that time, or is down, keeps its files like any other that does not run. The command and the manual say to delete those, as do the steps for `replace`.

**Tests.** `scenarios.groups.a_retired_group_leaves_no_payload_behind`.
