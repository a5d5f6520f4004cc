# A far gateway showed healthy replicas as down

An outside tester (a model) found it in 0.3.0. Its script was `gateway-7`.

**How it showed.** At 140 ms each way, every hold succeeded and `/v1/cluster` had no leader.

**Cause.** It waited 250 ms for a round trip, half of what the guarantees allow.

**Fix.** It waits 1 s. All who ask share that wait, on one background thread. While a replica is down, the view is therefore renewed every 1.25 s, not every 0.5 s.

**Test.** `scenarios.crowds.a_replica_that_answers_late_is_not_shown_as_down`.
