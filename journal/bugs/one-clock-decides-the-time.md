# One clock or one reckoning decided the time of a bare majority

An outside tester (a model) found it in 0.3.0.

**How it showed.** All clocks were an hour fast, and a repair missed one. After a restart of three, a sale opened early (the script `clock-1`). A leader that was frozen for 4 s sold after closing (`clock-3`). So did a frozen machine, once its two peers had restarted (`clock-known-W9`).

**Cause.** With no reckoning, clocks behind the log's time were ruled out, though wrong clocks may have set it. Reckonings counted as agreeing within 5 s, but clocks only within 1 s. And a lone reckoning agreed with itself.

**Fix.** The log's time is no evidence any more. Every reckoning must pick the same clock, within 1 s. Most of a quorum must speak for that clock, each by its reckoning, or by its own clock if it has none. Holding the reckonings themselves to 1 s would stop a group after some hours of ordinary drift. The new test also showed a leader that knew the time by reckonings, but heard a wrong clock and so left the log an hour ahead. It now steps back.

The cost: a bare majority, or four replicas split two against two, waits for the operator if all have restarted and some clocks are far behind. Before, it waited only for clocks that were ahead or a little behind. A lone survivor no longer outvotes restarted peers.

Two machines that were frozen alike still misled a third that had restarted. They look exactly like two right machines beside one that restarted with a wrong clock, so demanding three reckonings would stop every sale after that ordinary restart.
From format 5 the group goes on, but with [a doubt](two-clocks-against-two.md) that reaches to the restarted replica's clock. It lasts until that replica has seen a quorum's clocks agree.
The cost: if that clock is the wrong one, sales that open or close within its error wait until it is set or another replica starts.

The first attempt failed on real processes. For a second after waking, the frozen machines still counted the last statuses of the dead, which outvoted the restarted one. Only replicas that are alive now bound the doubt.
What is left is the three heartbeats in which a leader that wakes has heard nobody. Closing that would put a round trip before every entry.

**Test.** `sim.Seeds/WrongClocks.ThatTheLogHadFollowedDecideNothingAfterARestart`, `protocol.Clocks.AMachineThatWasFrozenForAFewSecondsDoesNotVouchForItself`, `NoLoneReckoningDecides` and `TwoMachinesThatWereFrozenAlike...`, and `scenarios.wrong_clocks.two_that_were_frozen_alike_sell_nothing_after_the_close`.
