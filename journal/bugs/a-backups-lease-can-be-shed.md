# A backup's lease could be shed

An outside tester (a model) found it by reading. Nobody has shown it on real processes.

**Cause.** A client sheds calls that wait in an overload, unless they go first. The calls that take, renew and end a backup's lease did not, so a backup during a rush could fail.

**Fix.** They go first, like the small calls around a move.

**Test.** `client.Urgency.SoDoesABackupsLease`.
