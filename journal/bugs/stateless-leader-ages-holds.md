# Holds ended while no running replica had a state

An outside tester (a model) found it, before any release. Its script was `record-1-holds-end-while-no-replica-has-a-state`.

**How it showed.** Three replicas of five ran without a state for 30 s, and answered nothing. A hold of 20 s had expired when the sound ones came back.

**Cause.** The three elected a leader, which ordered each call although nobody could answer it. Those entries split the gap in the log, so none was `stepped`.

**Fix.** A leader that is hollow, and hears only hollow peers, orders no call. Its own entries keep the last time, so elections do not split the gap either.
Stopping whenever no replier is healthy was rejected: a standby may still answer then. Flagging each such entry would return outages of under 5 s too.

**Test.** `scenarios.stateless`.
