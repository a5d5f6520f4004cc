# A move that was called off stopped the group later

An outside tester (a model) found it, with the script `hosts-4`. [Lines of stays](../lines-of-stays.md) caused it.

**How it showed.** The copies of C, D and E started beside A while B was down, so they never voted. The operator called the move off, and the originals sold again without A.
When A returned, all three took themselves for left behind. `status` advised starting the copies, which lacked the later sales.

**Cause.** A copy began its line after two answers, though it could not use the line without all four. A recorded it, and a line cannot be taken back.

**Fix.** A copy begins its line only once every other place has answered. That only delays a step which any slow message could delay, so the argument for lines stands.
But the original can now run for as long as the copy waits. So the copy hears its witnesses only after every place has recorded the line, when no start of the original can sell any more.
`status` now also names the cure for a move that was called off.

We rejected letting a `--vacated` vouch outrank a line whose copy never voted: A cannot know whether it did, and C, D and E look just like an old majority.
To let that vouch begin a line would put lines on disks that no peer has recorded, and would outrank only one abandoned move.

**Cost.** A copy's first start takes one more round trip. A peer that stops before the last one has answered must start again.

**What is left.** If every peer had answered the copies, even in turn, they have begun their lines. If the originals then sell without the peers that recorded those, the group still stops when one returns.
If the copies never voted, a second vouch mends it, and loses no sale. If they did, the two histories differ, as after any vouch for an old disk.

**Tests.** In `scenarios.unfinished_move`: `a_replica_that_met_the_abandoned_copies_returns_to_a_selling_group` and `the_advised_vouch_mends_a_move_that_was_called_off_late`.
`a_replica_that_recorded_the_abandoned_lines_returns_to_a_selling_group` is expected to fail. `sim.Seeds/LeftBehind.ACopyAsksNoWitnessUntilAllKnowOfTheMove` covers the witnesses.
