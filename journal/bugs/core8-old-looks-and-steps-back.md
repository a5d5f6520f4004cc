# An old look hid a step forward, and a step back during an outage revived a hold

An outside tester (a model) found both on real processes, in [the fix](core6-steps-of-the-clocks.md) of steps during an outage.

| How it showed | Cause | Fix | Test in `sim.Seeds/ClockSteps` |
|---|---|---|---|
| One replica had been down since before a step back. Its look outweighed four that showed a step forward, and every hold expired | Any look that was not before the log's end counted as current | A look tells where the log ended then. It is current only if the log still ends there, or at about the look's time | `AreNotJudgedByALookFromBeforeTheLastOne` |
| Clocks were set back while all were stopped, and an expired hold was bought | Looks were read only for steps forward | Current ones also give a step back | `BackWhileAllAreStoppedGiveAHoldNoTime` |
| A step back that was shorter than the outage let holds live longer by it. The author saw this one | The leader set log time back only while the clocks were behind it | It also does if a quorum's current looks show the step, since one of those has a right monotonic clock | `BackThatAnOutageOutlastsGiveAHoldNoTime` |

**What is left.** Each test asserts the miss.

- Fewer looks than a quorum's cannot tell such a step from monotonic clocks that have leapt. To believe them would let a minority end every hold, so the holds live longer (`BackThatOnlyAMinorityCanTellLengthenAHold`).
- If the only look is old, its whole age counts as time (`ThatOnlyALongAbsentOneCanTellCostAHoldItsAbsence`). To subtract what the log has gained since is wrong if the log has stepped meanwhile, as in the first row, and the entries
  that would tell may have been trimmed.
