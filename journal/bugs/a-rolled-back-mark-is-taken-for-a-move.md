# A mark that was rolled back was taken for a move

An outside tester (a model) found it, with the script `record-2`. [The fix for a move back](an-old-mark-hides-a-move-back.md) caused it, and no release had it.

**How it showed.** A system disk with the mark was restored, while the data stayed the newest. The replica called itself a copy, and waited for all four others where three should do.

**Cause.** A salt with this very mark's name, but from a later count, counted as another machine's.

**Fix.** Only another name makes a move. A later count costs the proof, as any rollback does. A machine that is cloned with its mark has the same name, and [begins no line](../lines-of-stays.md#what-it-leaves) in any case.

**Test.** `scenarios.moved.a_mark_that_was_rolled_back_is_no_move`.
