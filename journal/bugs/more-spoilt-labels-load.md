# More of a spreadsheet's errors, lists and dates loaded as labels

An outside tester (a model) gave the leads.

**How it showed.** `#SPILL!`, `#NV`, the seat `1〜20` and the row `A, B, C` each became one label. A section `1-2` that was saved as `02-Jan` would be added again by `add-seats`.

**Cause.** Errors and range marks were short lists, a list had two items, and only rows and seats were checked for dates.

**Fix.** Any label of the form `#...!` or `#...?` is an error. The lists are longer, a list may be, and a section of seats may not be a date. A standing area may, since festivals name theirs by the day.

**Test.** `Meaning.ErrorsListsAndDatesOfOtherFormsAreNoLabels`.
