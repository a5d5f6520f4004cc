# A Block, Side or Level column was dropped, and a party sat apart

An outside tester (a model) found it while trying the fixes for 0.4.0. Its script was `venues-4`.

**How it showed.** `Stalls,Left,A,1` to `3` and `Stalls,Right,A,4` to `6` became one run. So it was in 0.3.0.

**Cause.** Such a column was ignored because it cannot double a seat. Nobody had asked whether it could part two.

**Fix.** Single seats do not adjoin if they differ in a column that names a part of the venue. Refusing the file was rejected, since most such files are right as they are.
So was parting at a change in any unknown column: a seat's ID or a door changes between neighbours.

**Cost.** A row that is unbroken from `Left` to `Right` loses one pair. 0.3.0 reads such a file otherwise, so a keyed import of it waits for the switch.

**Test.** `manifest.Neighbours.SeatsOfTwoBlocksSidesOrLevelsStayApart`.
