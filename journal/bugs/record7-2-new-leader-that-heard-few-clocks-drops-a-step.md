# A new leader that had heard only the old one dropped a step of the clocks

An outside tester (a model) found it on real processes.

**How it showed.** A follower heard only its leader for 12 s. The leader died, all clocks stepped by an hour, and that follower was elected. A step forward expired every hold, and a step back cost each 12 s.

**Cause.** A replica dates a step to its last look at a quorum's clocks, and the log had gone on since. A step forward then seemed to be logged already, and a step back went too far.

**Fix.** If the log has passed a step forward but has not reached the time, the replica [asks for its peers' looks](core6-steps-of-the-clocks.md), as a new run does. A step back that is not logged begins no earlier than the log's end.

**Test.** `sim.Seeds/ClockSteps.AreLoggedByOneThatHadHeardOnlyItsLeader`.
