# Seats sold that a column ruled out

An outside tester (a model) found it while trying the fixes for 0.4.0.

**How it showed.** Seat 13 sold beside `Except` = 13 in a run of 13, and seat 2 beside `Odd/even` = O.

**Cause.** Exceptions were compared as a range or a count, so they could agree. A word about the step agreed unless it was known to disagree.

**Fix.** An exception never agrees, and a word about the step only if it is known to. A heading that sounds like neither is still only listed as ignored.

**Test.** `manifest.Rivals.NoSeatSellsThatAColumnRulesOut`.
