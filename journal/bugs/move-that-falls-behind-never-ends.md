# A move that fell behind neither ended nor failed

An outside tester (a model) found it in 0.3.0. Its script was `backup-6`.

**How it showed.** With purchases at four times `move_bytes_per_s`, `event move` still waited after 100 s. It would have taken eight hours to give up.

**Cause.** A shipment counted its rounds and its waiting results, but never compared one round with the last.

**Fix.** Once the rounds have failed to shrink by a tenth for 10 s, the move fails with the documented reason. It compares bytes, since a change of leader lengthens a round's time. It judges a round while it runs, since each may be many times the last. Rejected: going faster than the operator's limit. A rush that outruns the copy for 10 s now fails a move that might have ended after it.

The script `stress-known-H7` shows a move that falls behind for want of processors, under random keys. That is [a bug of its own](busy-move-sheds-calls.md).

**Test.** `long_work.a_move_that_falls_behind_fails_and_says_why`.
