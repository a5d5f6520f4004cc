# A test passed although a replica had aborted

An outside tester (a model) ended a replica with SIGABRT in the middle of `faults.Loss.OnePercent`, which passed.

**Cause.** `Rig::finish` started whatever was down, and the other rigs never asked how a process had ended. A replica aborts when an invariant breaks, and the four others hide that.

**Fix.** The object that owns a process records which signals found it running, and whether the test waited for its end. Any other end fails the test, with the end of the log. So does an unclean exit after SIGTERM, and a command that crashes.
In C++ that is `Child`, beneath all the rigs, so a new rig needs nothing. A check in `Rig::finish` alone would have missed a replica that the test killed or restarted after it had died.

The existing tests showed no hidden crash. Eight of them expect an exit, and now say so.

**Tests.** `faults.TheRig.FailsATestWhoseReplicaEndsByItself`, `faults.Children` and `scenarios.rig`.
