# A pause of under 5 s shrank a step back

`last11-2-short-pause-shrinks-a-step-back`. An outside tester (a model) found it on real processes. The fix of core10-2 made it worse.

**How it showed.** Clocks went back while most replicas were paused for about 3 s. Holds gained the pause, or all of a step of 8 s, which then seemed under 5 s.

**Cause.** A peer's clock was taken to be as late as its round trip allows, towards the time that was expected. A peer that has just woken has a long round trip
and a fresh clock. So had every status with no echo, just after a pause here.

**Fix.** A clock that its round trip cannot explain is taken to be only as late as its path is. For a second after a pause, statuses with no echo or a long
round trip give no time at all.

**Tests.** `sim.Seeds/ClockSteps.BackInAShortPauseOfMostGiveAHoldNoTime` and `BackAreNotShrunkByTheLongRoundTripOfAPeerThatWakes`.
