# A second price was ignored although the row did not sell at the first

An outside tester (a model) found it while trying the fixes for 0.4.0. Its script was `venues-3`.

**How it showed.** A new seat in a row at 80.00 had `price` 30 and `face value` 80. It went on sale at 30.00.

**Cause.** The [exception for an event's own file](ordinary-columns-are-refused.md) looked for the price among all the event's tiers, and the floor had it.

**Fix.** It looks only at the tiers of that row or pool.

**Test.** `manifest.Rivals.AnEventTakesItsOwnFileWithASecondPrice`.
