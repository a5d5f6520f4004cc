# Replaced machines returned with a lost sale, and the group sold on

**How it showed.** An outside tester (a model) lost a sale by a wrong `vouch`, replaced its two holders, and booted them. The seat was sold again, and their receipts took a replica's proof 40 times a second (script `votes-6`).

**Cause.** A replaced machine's status was dropped before histories were compared. A commit beyond the receiver's own was not compared either.

**Fix.** Its history is compared like any other, and its receipts are ignored. A peer that has committed more, but nothing of the term that is committed here, has another history. A mere warning was rejected, since the manual promises a stop. The cost is that such a machine must be stopped before the group can go on.

A recording must not stop a group that has been mended. So a warning names its receiver's run, and a status that is not known to be recent only earns its sender a warning. A live sender then stops, and warns back.

**Test.** `scenarios.left_behind.a_replaced_machine_that_holds_a_lost_sale_stops_the_group` and `sim.Seeds/Histories.ThatWereRecordedDoNotStopAGroupThatHasBeenMended`.
