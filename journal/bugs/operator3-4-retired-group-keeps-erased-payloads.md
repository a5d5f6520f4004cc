# A retired group kept its buyers' payloads

`operator3-4-retired-group-keeps-erased-payloads`. An outside tester (a model) found it on real processes.

**How it showed.** The operator stopped a retired group at once, as the command said. Its files still held payloads that were later erased.

**Cause.** The source's erasure takes minutes to an hour, and the procedure stopped it sooner and never said what to do with the disks.

**Fix.** The procedure was incomplete. `group retire` and the manual now end it with deleting the data directories, and so do the steps for `replace`. To make the command wait
was rejected: that takes up to an hour, and cannot reach a replica that is down. Nothing deletes the directories for the operator.

**Tests.** `Moves.AGroupRetiresWhileItSells` checks that the command says so.
