# Five ways to miss, repeat or invent a step of the clocks

An outside tester (a model) found them on real processes, in [the fix](../log-time.md#clocks-that-step-forward) of steps forward.

| How it showed | Cause | Fix | Test in `sim.Seeds/ClockSteps` |
|---|---|---|---|
| A replica returned, its clock tipped the median forward, and every hold expired | Its last reading was from before an earlier step back, so it seemed to deny this one | Readings of those that are away follow each step | `AreNotHiddenByAReplicaThatReturns` |
| A step was logged twice, and holds lived too long | A replica that was away dated it to its own return | It dates it to its last look | `AreNotLoggedAgainByAReplicaThatWasAway` |
| A step back in an idle group's election revived a hold | Only a leader kept such a step | Any replica does, if the last entry came with the time before it | `BackCountInTheElectionOfAnIdleGroup` |
| A majority rebooted with clocks an hour ahead, and holds expired though two replicas had run throughout | A new run has no earlier reading | It asks for its peers' last looks, and its machine's | `WhileAMajorityRebootsAreToldByTheOthers`, `WhileAMajorityIsStoppedAreToldByItsMachines`, `AreNotLoggedAgainOnTheWordOfOneThatWasStopped`, and `scenarios.clock` |
| Three machines were suspended for 15 s, and a hold lived that much longer | Their monotonic clocks stood still, and they met before they heard the other two | A replica runs on `CLOCK_BOOTTIME`, so a suspension is a pause | `scenarios.clock.a_suspension_is_no_step` |

**Looks, not steps.** Passing a step on would be a race: a witness sees one only once it hears a quorum, and by then the new leader may have logged its first entry.
A look is there before. It also gives a bound that holds whatever the log has taken since: no more than the look's age has passed since the later of the look and the last entry. So an old look can miss part of a step, but cannot log one twice.

**Cost.** About 10 bytes in a status, a second small file in `/dev/shm`, and one more reading of a clock in each turn.

**What no rule can tell.** In each pair, every clock and every message that the majority has is the same, and it must sell without the others.

| This | Looks like this | Taken for | Test, which asserts the miss |
|---|---|---|---|
| All that are heard reboot in a minute, with clocks an hour ahead | They are off for an hour and a minute | An outage, so holds end early | `WhileEveryMachineRebootsAreTakenForTheOutage` |
| Their virtual machines are frozen for an hour, `CLOCK_BOOTTIME` included, and their wall clocks are then put right | Their wall clocks step by an hour | A step, so holds live too long | `protocol.FrozenMajority` |

The second now also applies to machines that are frozen while their replicas are stopped. That is rarer than clocks that are set while they are, and costs no buyer a hold.

A witness that is heard later could show such a step to be false. Undoing it was not built: answers have by then given the later deadlines, and one monotonic clock that leapt would end every hold.
