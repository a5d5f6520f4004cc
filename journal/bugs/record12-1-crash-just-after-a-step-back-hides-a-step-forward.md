# A crash just after a step back hides a later step forward

`record12-1-crash-just-after-a-step-back-hides-a-step-forward`. An outside tester (a model) found it on real processes.

**How it showed.** All replicas were killed within some 40 ms of logging a step back of an hour. The clocks went 60 s forward before they started, and holds
lost those 60 s.

**Cause.** By reading: a machine saves its look only when it publishes its status, so every look was from before the step back.

**Fix.** Saving the look at once after a step would only have narrowed the window. The looks are gone, and [no gap ages a hold](../holds-stand-still.md).

**Tests.** `ClockSteps.ForwardAfterACrashThatFollowedOneBackCostAHoldNothing`.
