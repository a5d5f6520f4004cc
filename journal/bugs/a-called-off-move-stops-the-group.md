# A move that was called off stopped the group later

An outside tester (a model) found it, with the script `hosts-4`. [Lines of stays](../lines-of-stays.md) caused it.

**How it showed.** The copies of C, D and E started beside A while B was down, so they never voted. The operator called the move off, and the originals sold again without A.
When A returned, all three took themselves for left behind. `status` advised starting the copies, which lacked the later sales.

**Cause.** A copy began its line after two answers, though it could not use the line without all four. A recorded it, and a line cannot be taken back.

**Fix.** A copy begins its line only once every other place has answered, all within three heartbeats. Our first fix let them answer in turn, and copies that never voted still began lines. That only delays a step which any slow message could delay, so the argument for lines stands.
But the original can now run for as long as the copy waits. So the copy hears its witnesses only after every place has recorded the line, when no start of the original can sell any more.

We rejected letting a `--vacated` vouch outrank a line whose copy never voted: A cannot know whether it did, and C, D and E look just like an old majority.
To let that vouch begin a line would put lines on disks that no peer has recorded, and would outrank only one abandoned move.

**Cost.** A copy's first start takes one more round trip. A peer that stops before the last one has answered must start again.

**What is left.** Once all have run together, the copies have begun their lines. If the operator then vouches for the originals with `--vacated`, and they sell while every peer that knows is down, the group stops when one returns.
That is a vouch for old disks. They hold the same bytes whether or not the copies ran, so it [takes `--accept-loss`](no-peer-can-tell-the-originals.md).
When the peer returns, it cannot know whether the copies sold among themselves, so to go on could sell a seat twice. The manual and `status` say when `--vacated` is wrong. Without it, the originals hear the peer first.

**Tests.** In `scenarios.unfinished_move`: `a_replica_that_met_the_abandoned_copies_returns_to_a_selling_group` and `copies_that_met_their_peers_in_turn_leave_no_trace`.
`sim.Seeds/LeftBehind.ACopyAsksNoWitnessUntilAllKnowOfTheMove` covers the witnesses.
