# The loss of the last requests was silent, though a disk held a trace

Known issue 2, found by reading, and shown in the simulator.

**How it showed.** C, D and E answered a hold, and lost power before any recorded it as committed. C was restored with its memory, and A, B and C held the seat again. D and E then
gave up the hold as an ordinary uncommitted tail, though their receipts showed that C had gone back.

**Cause.** Nothing kept what C had held when it voted, and by the time that D returned, C had caught up.

**Fix.** A vote carries a *ballot*: where the voter's log ends, and whether it has a proof. The winner records the ballots in its no-op, and checkpoints keep those of the last 256 elections.
A replica stops the group if an election passed over its log, and an elector had less than its receipt for that elector. One elector without a proof is excused, since its witnesses made up for it. Two are not.

| Option | Verdict |
|---|---|
| C stores where its log ended at each start | No. A machine that is restored with its memory does not start, and C may be gone when D returns |
| Stop at any sign of a rollback | No. Most rollbacks lose nothing |
| **Ballots in the log** | Chosen. They are replicated, and D sees them before it gives up anything |

No healthy group stops, since a replica that was never rolled back never has less than a receipt. A group can stop though the tail was never answered, but only after a rollback that was believed, or two at once. D cannot tell those from the loss.

Two related holes are closed. A receipt now has its entry's term, so a long tail of an earlier term no longer hides a rollback. And a replica heeded receipts only until it had caught up after a start, so
one that was restored while it ran ignored them.

**Cost.** One byte in each entry, and about one in each receipt. [Some losses leave no trace](../proof-in-memory.md#what-no-rule-can-do).

**Tests.** `sim.Seeds/LostTails`, and `protocol.Unproven.IsExposedByTheTermOfAReceiptLongAfterItsStart`.
