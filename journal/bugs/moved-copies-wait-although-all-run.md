# Moved copies wait although all replicas run

A developer (a model) found both forms with `tessera-sim --vouched-moves`. In 1,500 seeds they lost no sale. Neither has been shown on real processes. The first is fixed, and the second is open.

## A witness is wiped halfway

**How it showed.** In seed 662, a bare majority had been moved and vouched for, and the others had lost their disks. No leader was elected.

**Cause.** A copy hears its witnesses twice: first for the term that it must leave, and then, in a later term, for the log that it may vote for. Its vouch stands in for lost witnesses only at the first step.
If a witness that it needs is wiped between the two, it waits for that witness for good. A restart of the copies ends the wait, since they then never hear that witness.

| Option | Verdict |
|---|---|
| Let the vouch stand in at the second step too, once all have answered | No. Every copy passes through that state, so it would drop witnesses that still exist, and with them what its original has sold since the vouch |
| **Forget a witness once another disk runs in its place** | Chosen, for a copy that was vouched for and has no floor yet. Testimony does not say which of two disks is the later, so it goes by the roster, which orders statuses by their runs. The copy is then where a restart would put it, so it takes no step that it could not take before |

## A copy and an old host wait for each other

**How it showed.** With `--rollbacks --host-changes`, in seeds 189 and 83, one replica ran on files that an earlier move had left behind. So many others had just been moved that the rest were no majority.

**Cause.** A copy waits until every other place has recorded its line, and by [rule 3](../lines-of-stays.md) an old copy's answer does not count. The old copy rejoins only under a leader.
The wait has a reason: the old copy's successor may still run somewhere, has not recorded the new lines, and could sell with their originals. To count the old copy would allow that. Only the operator knows that the successor is gone, and says so by emptying the old host, or with `vouch --vacated`.

Seed 612 is the same in a group of three, where a rebooted replica needs the old host as a witness. The old host's own advice ends it, which the simulator's operator does not follow.

**Tests.** `LeftBehind.CopiesDoWithoutAWitnessThatIsWipedHalfway` in the simulator. `LeftBehind.CopiesAreExpectedToWaitForAnOldHostThatWaitsForALeader` asserts the stop, and that the emptied host ends it with the sale kept.
