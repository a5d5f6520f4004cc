# The operator's key was enough to obtain what guards a move's steps

`backup2-7-operator-key-obtains-the-service-key`. An outside tester (a model) found it on real processes.

**How it showed.** `backup` and `restore` on an operator's host yield `service.key`, from which the steps' pass is derived.

**Cause.** A restore needs that key for the hold IDs, so a backup must hold it. It was the wrong key to guard steps with.

**Fix.** A step also carries a seal from `replica.key`, which no backup holds. To derive the pass from that key was tried on paper and dropped: the pass is checked
as an entry is applied, so a replica that replayed its log after a change of `replica.key` would refuse a `Freeze` that the others had taken. The seal is therefore checked
before an operator's body can be ordered, and a forged step gets no answer. A buyer's body pays one test of a flag.

A backup still holds `service.key`, and the manual now says so in both places. The bug's script tests only for that key, so it no longer applies, as its README foresaw.

**Tests.** `Moves.TheKeyThatABackupHoldsMakesNoStep`.
