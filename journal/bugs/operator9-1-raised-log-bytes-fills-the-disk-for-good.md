# A `log_bytes` that did not fit left the disk full

`operator9-1-raised-log-bytes-fills-the-disk-for-good`. An outside tester (a model) found it on real processes.

**How it showed.** The start failed, rightly. So did every start after the setting was put back.

**Cause.** The segments that the failed start had made stayed. A start deletes those only after it has opened the state, which needs room.

**Fix.** A start that cannot make all its segments deletes the ones that it made.

**Tests.** `storage.LogTest.ABudgetThatDoesNotFitLeavesNoFillerBehind`.
