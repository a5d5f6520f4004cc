# A step back counted in only one kind of outage

`core10-1-step-back-in-an-outage-still-unlogged`. An outside tester (a model) found it on real processes.

**How it showed.** All clocks went back 8 s during an outage of 14 s, and a hold that had expired was bought. [The first fix](core8-old-looks-and-steps-back.md)
held only if the new leader had restarted, and the outage was well longer than the step.

**Cause.** Only looks can prove such a step, and two kinds of replica never asked for them: one that had seen the step itself, and one whose log seemed on time
at its start.

**Fix.** Both ask. Only an entry that comes during a run shows it that the log is on time.

**Tests.** `sim.Seeds/ClockSteps.BackCountWhateverKindOfOutageOutlastsThem`.
