# One slow clock stopped time in a group of three

`core2-1-one-slow-clock-stops-time-in-a-group-of-three`

**Found by.** An outside tester (a model), at d131133.

**How it showed.** With one replica down, a closed sale sold, and fresh holds expired when it came back.

**Cause.** Of two clocks the median was the lower.

**Fix.** As for [history-known-5](history-known-5-two-wrong-clocks-expire-live-holds.md). Random seeds now set a clock wrong in groups of three too.

**Test.** `sim.Seeds/WrongClocks.DoNotStopTimeInAGroupOfThree`.
