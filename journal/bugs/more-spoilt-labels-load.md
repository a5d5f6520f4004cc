# More of a spreadsheet's errors, lists and dates loaded as labels

An outside tester (a model) gave the leads.

**How it showed.** `#SPILL!`, `#NV`, the seat `1〜20` and the row `A, B, C` each became one label. A section `1-2` that was saved as `02-Jan` would be added again by `add-seats`.

**Cause.** Errors and range marks were short lists, a list had two items, and only rows and seats were checked for dates.

**Fix.** Any label of the form `#...!` or `#...?` is an error. There are more range marks, and a list may have more items. `add-seats` refuses a new section or pool that could be a date made of one of the event's.
A first fix refused every section that looked like a date. Another tester showed that it missed pools, and refused an older event's `OUT-1` with advice that doubled its seats.

**Test.** `Meaning.ErrorsListsAndDatesOfOtherFormsAreNoLabels`, `Meaning.AnAreaOfTheEventDoesNotComeBackAsADate`.
