# A look that was a few seconds older than the log shortened a step forward

`last11-1-older-look-shortens-a-step-forward`. An outside tester (a model) found it on real processes.

**How it showed.** A follower stopped 4.4 s before the last write. The clocks then went 9 s forward while all were stopped. No step was logged, and holds lost
those 9 s.

**Cause.** Its look counted as current, and its whole age was added to the log's later time. So those seconds counted twice.

**Fix.** What the log has gained since a current look is taken off its age.

**Tests.** `sim.Seeds/ClockSteps.AreNotShortenedByOneThatStoppedALittleEarlier`.
