# A copy that had lost its vouch needed only three witnesses

A developer (a model) found it by reading.

**How it showed.** A copy was vouched for, its machine rebooted, and it started with no second vouch. It voted while one replica knew nothing of the move.

**Cause.** Only `vouch` read the move record.

**Fix.** A start reads it too, and the files count as moved until they have caught up. So the copy begins [a line](../lines-of-stays.md), and waits for all the others. That wait is the cost.

**Test.** `scenarios.moved.a_copy_that_reboots_and_gets_no_second_vouch_waits_for_all`, and `sim.Seeds/LeftBehind.ACopyThatLostItsVouchStillWaitsForAll`.
