# A lone letter that had lost its accent went on sale twice

An outside tester (a model) found the kind, and [its first fix](clients7-1-garbled-rows-and-glued-dates-sell-twice.md) left this part open.

**How it showed.** A program that saves `Ł` in windows-1252 writes `L`. `add-seats` took `Sektor L` for a new section beside `Sektor Ł`. In a word, as in `Płyta`, the look-alike rule already refused it.

**Cause.** That rule lets a lone letter keep its accent, since `N` and `Ñ` are two rows.

**Fix.** The importer refuses a new label that is one of the event's, in the same section or row, without its accent. A file that lists both has lost nothing, and loads.
The event may be the one that lost the accent, so the reverse is refused too if the file repeats any of the event's places.

**Limit.** A file with nothing but new labels adds `Ł` beside `L`. That is how a venue gets its row `Ñ`: the request is the same, byte for byte.

**Test.** `Encodings.ALoneLetterDoesNotComeBackWithoutItsAccent`.
