# Killed seats and ditto marks went on sale

An outside tester (a model) named both as leads. They had no script, and 0.3.0 has them too.

**How it showed.** A seat with `Status` = `Killed`, or a no under `For sale`, `Available` or `Active`, was sold. A ditto mark in the row's cell became a row of that name.

**Cause.** Only headings such as `Killed` were held against a line. And a row may be punctuation, since some venues have a dash there.

**Fix.** Both are refused with their line. Leaving such a seat out was rejected, since the file may mean one that is only off sale for now. A no under `Killed` now passes; it had been refused like a yes.
`Sold`, `Held` and `Blocked` are still ignored: they are the state of some other sale.

**What the fix broke.** Another tester (a model) found two regressions, with the scripts `last-3-no-seat-on-a-standing-pool-or-wheelchair-space-is-now-refused` and `last-4-a-seat-left-out-as-n-or-f-now-goes-on-sale`.
`No seat` on a pool, `Armrest` = `Removed` and house seats that were `Not for sale` were refused. `No seat` now passes on a pool or a wheelchair space. And `Except` = `f` was read as a no, which it no longer is if a seat's label ends in it.

db181403 let the other two pass too, by the heading and the channel. A third tester showed that it sold seats which were `Removed` under other headings, or `Not for sale` in the channel `Public` (`words-2` and `words-3`).
So those files are refused again, with their line: the importer cannot tell what was removed, or whether a channel sells. That also holds for house seats with `Available` = `No` (`words-4`).

**Tests.** `manifest.Wordings.ASeatThatItsLineCallsRemovedIsRefused`, `APoolOrAWheelchairSpaceMayHaveNoSeat` and `ADittoMarkIsNoLabel`. `SomeSoundFilesAreExpectedToBeDoubted` shows what stays open.
