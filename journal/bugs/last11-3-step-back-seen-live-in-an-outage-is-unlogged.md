# A replica that saw a step back long before it could lead never logged it

`last11-3-step-back-seen-live-in-an-outage-is-unlogged`. An outside tester (a model) found it on real processes.

**How it showed.** Two of three were deaf for 17 s, and the clocks went back 12 s. If the third then led, holds gained 12 s.

**Cause.** It turned to its peers' looks only if the clocks had passed the step's start in the very turn in which it saw the step.

**Fix.** It does so in any turn.

**Tests.** `sim.Seeds/ClockSteps.BackThatALeaderSawLongBeforeItCouldLeadCount`.
