# Two clocks that were 4.5 s ahead decided the time after a restart

An outside tester (a model) found it on real processes.

**How it showed.** All five were killed and three started. A sale opened early, and a live hold was `expired`.

**Cause.** With no reckoning, the leader took the median of clocks that were up to 5 s apart.

**Fix.** They must agree within 1 s, as they must to set a reckoning. Taking the earliest would let two slow clocks sell after the close.

**Cost.** A bare majority that has restarted with clocks 1 to 5 s apart sells nothing until they are set or another replica starts.

**Test.** `protocol.Clocks.TwoThatAreSecondsOffDecideNothingAfterARestartOfAll`.
