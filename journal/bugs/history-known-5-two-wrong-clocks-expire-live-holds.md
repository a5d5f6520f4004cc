# Two wrong clocks of five expired every live hold

`history-known-5-two-wrong-clocks-expire-live-holds`

**Found by.** An outside tester (a model), at d131133.

**How it showed.** With two clocks an hour ahead, two other replicas were down for 2 s, and a hold of 15 minutes expired.

**Cause.** An entry's time was the median of the clocks that were heard.

**Fix.** When those disagree, the leader takes the clock that has gone on from the time on which a quorum last agreed. [log-time](../log-time.md#wrong-clocks-while-others-are-down) has the options and the cost.

**Test.** `sim.Seeds/WrongClocks.DecideNothingWhicheverAreDown` and `StopTheSaleIfNobodyCanTellThem`.
