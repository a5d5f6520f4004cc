# Thin clients sent calls twice on long paths

The simulator found it in 0.3.0.

**How it showed.** With paths of 240 ms, a tenth of the relayed calls were ordered twice. In a hand-over to a far replica, one call went to three relays and waited 3.01 s.

**Cause.** Word from a replica that had relayed nothing reset the wait that a client expects of its relay. And in an election, a replica whose last grant was still fresh passed for a live group, so the client left a relay that named no leader.

**Fix.** Such word never shortens the expected wait. A client leaves its relay only on the word of a replica that names a leader.

**Test.** `channel.Watching.NoneIsLeftInAnElectionThatTheLastGrantOutlives` and `sim.Seeds/Answers.FromAFarRelayAreWaitedFor`.
