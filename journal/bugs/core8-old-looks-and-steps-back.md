# An old look hid a step forward, and a step back during an outage revived a hold

An outside tester (a model) found both on real processes, in [the fix](core6-steps-of-the-clocks.md) of steps during an outage.

| How it showed | Cause | Fix | Test in `sim.Seeds/ClockSteps` |
|---|---|---|---|
| One replica had been down since before a step back. Its look outweighed four that showed a step forward, and every hold expired | Any look that was not before the log's end counted as current | A look tells where the log ended then. It is current only if the log still ends there, or at about the look's time | `AreNotJudgedByALookFromBeforeTheLastOne` |
| Clocks were set back while all were stopped, and an expired hold was bought | Looks were read only for steps forward | Current ones also give a step back | `BackWhileAllAreStoppedGiveAHoldNoTime` |

**What is left.** The leader sets log time back only while the clocks are behind it, so a step back that is shorter than the outage lets holds live longer by that step. And if the only look is old, its whole age counts as time, since nothing says how much of it the log had seen.
