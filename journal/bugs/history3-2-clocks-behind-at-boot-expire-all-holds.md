# Clocks that were behind for a second expired every hold

A tester (a model) found it: history3-2-clocks-behind-at-boot-expire-all-holds.

**How it showed.** All five replicas booted with clocks an hour behind, which were then set right. A hold of 15 minutes had expired after 4 s.

**Cause.** [Log time steps back](../log-time.md) to a majority's clocks, and moves deadlines with it. The step forward then counted as time that had passed.

**Fix.** The leader [logs a step as such](../log-time.md#clocks-that-step-forward), and live holds move with it. An event that is frozen meanwhile gets the step when it thaws.

A first fix took the next long gap after a step back for the clocks' return. It missed a step with none before it and an event that had moved, and took a true pause for a step. It is gone.

**Cost.** A flag in the entry, and a new kind of change in the feed. A step while all machines reboot [can still be taken](core6-steps-of-the-clocks.md) for part of the outage.

**Tests.** `sim.Seeds/ClockSteps`, `MoveScripts.ClocksThatStepForwardWhileAnEventIsFrozenEndNoHold`, `Sale.ClocksThatAllStepForwardEndNoHold`, `protocol.Stepping` and
`Guards.AnEventThatMovesWhileTheClocksAreBehindKeepsItsHolds`.
