# A test's restored cluster lost a port

**How it showed.** In a run of CI, a replica of `BackupAmidChanges.AnEventThatIsListedButMissingOutlastsItsGroup` could not listen, since its port was in use.

**Cause.** `restore` picks free ports, and its lease on them ends with it. Another test's cluster can take them before `cluster up`.

**Fix.** The tests that restore and start a cluster move it to ports that they lease themselves.

**Tests.** No test of its own: it needs two random choices to meet.
