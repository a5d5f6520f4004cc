# Each step of an idle group's clocks lengthened a hold by up to a second

A developer (a model) found it in the simulator, while making [a test](../changed-tests.md) strict again. It has no script.

**How it showed.** Nine steps of 8 to 38 s, with no request between them, gave a hold 6.3 s. Each could give 0.9 s.

**Cause.** The entry that follows a step ages no hold, so the real time since the entry before was lost with the step. An idle group logs the time only every 0.9 s.

**Fix.** The leader first logs one more entry, with the last time plus what its monotonic clock has counted since. It does so only while holds are live, and only if it logged that last time itself, at most a second ago.
So a monotonic clock that leaps or stands still can cost or give a hold a second at most, and an outage still ages none. The nine steps now give 30 ms in all. It is an ordinary entry, so this acts at once.

| Rejected | Why |
|---|---|
| Log the time more often | An idle group would sync more often, and some gain would stay |
| Measure every step by the replicas' monotonic clocks | That was [taken away](../holds-stand-still.md), since it ended holds early |

An outside tester (a model) then set the clocks back by 5.4 s, 0.7 s after an entry (`timing-2-a-step-back-of-just-over-5-s-stops-idle-holds`). Log time waited, so the hold gained the whole step.
The leader had compared the clocks with that entry's time. It now adds what has passed since.

**Cost.** One entry for each step. A step in an election still gives a hold that election's time, as an outage does.

**Tests.** `sim.Seeds/ClockSteps.ThatNoRequestSeesLeaveAHoldItsTrueTime` and `BackOfJustOver5sCountWheneverAnIdleGroupTakesThem`.
