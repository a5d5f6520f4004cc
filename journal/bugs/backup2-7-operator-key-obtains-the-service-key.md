# The operator's key was enough to obtain what guards a move's steps

`backup2-7-operator-key-obtains-the-service-key`. An outside tester (a model) found it on real processes.

**How it showed.** `backup` and `restore` on an operator's host yield `service.key`, from which the steps' pass is derived.

**Cause.** A restore needs the keys for hold IDs and stored results, and a backup held the key that they and the pass are all derived from.

**Fix.** A replica gives out only the two derived keys and the fingerprint. A restore makes a new `service.key`, and appends those to it, so that a group which is added later has them too.
That file is then 176 digits long. Whoever has a backup can still work out the cluster's hold IDs, as a restored cluster must.

Earlier backups hold the key for good. So a step also carries a seal from `replica.key`, which no backup holds. To derive the pass from that key was tried on paper and dropped: the pass is checked
as an entry is applied, so a replica that replayed its log after a change of `replica.key` would refuse a `Freeze` that the others had taken. The seal is therefore checked
before an operator's body can be ordered, and a forged step gets no answer. A buyer's body pays one test of a flag.

**Tests.** `scenarios.restore.no_backup_holds_the_service_key` and `Moves.TheKeyThatAnOldBackupHoldsMakesNoStep`.
