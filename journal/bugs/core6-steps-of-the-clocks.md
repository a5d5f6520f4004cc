# Five ways to miss, repeat or invent a step of the clocks (two open)

An outside tester (a model) found them on real processes, in [the fix](../log-time.md#clocks-that-step-forward) of steps forward.

| How it showed | Cause | Fix | Test in `sim.Seeds/ClockSteps` |
|---|---|---|---|
| A replica returned, its clock tipped the median forward, and every hold expired | Its last reading was from before an earlier step back, so it seemed to deny this one | Readings of those that are away follow each step | `AreNotHiddenByAReplicaThatReturns` |
| A step was logged twice, and holds lived too long | A replica that was away dated it to its own return | It dates it to its last look | `AreNotLoggedAgainByAReplicaThatWasAway` |
| A step back in an idle group's election revived a hold | Only a leader kept such a step | Any replica does, if the last entry came with the time before it | `BackCountInTheElectionOfAnIdleGroup` |
| A majority rebooted with clocks an hour ahead, and holds expired though two replicas had run throughout | A new run has no earlier reading | **Open** | `WhileAMajorityIsStoppedAreTakenForItsOutage`, which asserts the miss |
| Three machines were suspended for 15 s, and a hold lived that much longer | Their monotonic clocks stood still, and they met before they heard the other two | **Open** | `protocol.SuspendedMajority`, which asserts the miss |

**What is open.** A restarted majority must be able to sell without the others, and alone it sees the same as after an outage of an hour. So no whole fix is possible.
Passing a step on in statuses would save the holds whenever the new leader hears a witness first. That was not built.
A suspension could be told by a clock that runs through it, where the machine has one. That was not tried.
