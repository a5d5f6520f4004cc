# A slow learner got no vote under load

`core2-12-a-slow-learner-gets-no-vote-under-load`. An outside tester (a model) found it on real processes.

**How it showed.** A new replica with syncs of 800 ms kept pace, but stayed a learner until the load stopped.

**Cause.** What it had synced had to be within `catch_up_entries` of the commit. One slow sync, or one long round trip, holds more.

**Fix.** The count is gone. A learner must sync what was committed when its catch-up ended, and must not fall silent or behind meanwhile.
Filling an empty place leaves the quorum as it is, so a slow voter costs nothing.

**Test.** `sim.Pace.ALearnerWithSlowSyncs` and `AFarLearner`, which both failed before.
