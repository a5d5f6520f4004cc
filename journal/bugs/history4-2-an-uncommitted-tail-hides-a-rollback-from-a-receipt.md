# A restored replica went on once the other holders had new disks

An outside tester (a model) found it: `history4-2-an-uncommitted-tail-hides-a-rollback-from-a-receipt`.

**How it showed.** In a group of three, B and C confirmed a sale. C was restored and rebooted, and B came up without its mark. A and C sold the seat again.

**Cause.** A replica without a proof made do with fewer witnesses once every other place had answered, some from new disks. Only a receipt stopped that, and a receipt has no term,
so an uncommitted tail hid the rollback. A term in the receipt would have left the case in which no peer remembers more.

**Fix.** The number of witnesses is never lowered, and the exception for receipts goes with it. A replica also names a witness that was wiped after it had answered, so that the operator learns of that wait.

**Cost.** A reboot while two of five, or one of three, are rejoining now takes a `vouch`, and used to resume alone. Those disks cannot be told from the ones above.
Without `/dev/shm`, where no `vouch` lasts, such a start takes `trust_unproven_disks`. The simulator's operator now vouches for the good disks when a replica says that it waits and only a bare majority vote.

**Tests.** `sim.Seeds/Rollbacks.ThatAreUnknownWaitThoughTheOtherHoldersAnswerFromNewDisks` and `scenarios.rollback.a_restored_machine_waits_though_the_other_holders_have_lost_their_marks`.
`sim.Seeds/Reboots.WithTwoWipedPeersWaitForTheOperator` shows the cost.
