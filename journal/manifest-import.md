# What the CSV import refuses

The risk is a file that loads and means something else, since an event's manifest never changes.
Two sample venues were rewritten in about 65 ways each, as spreadsheets and people save them.

| Silent misread in the first version | Now |
|---|---|
| A `Total` row became a second pool, which doubled the standing places | Refused |
| `Stalls.`, a full-width `Stalls` or a decomposed accent on one line made a new section | Refused: names are compared after ICU's NFKC case folding |

Names that look the same to any reader are merged. Other look-alikes are refused, because labels are opaque and either spelling could be
the right one. The cost is that a section cannot have both a row `aa` and a row `AA`. Prices in
exponent form are still refused, with their line.

## Files that meant something else

Rewriting a clean file finds only faults of form. Files written as venues write them found faults
of meaning, each from a rule that threw information away.

| The rule | What it misread | Now |
|---|---|---|
| A remark in a heading is dropped | `Price (pence)` of 4950 became 495000; `Price (JPY)` likewise | On a price, every word must be known. A list of units to refuse would always lack one |
| Signs and spaces are dropped from a price | `12€50` became 1,250.00 | A sign stands at an end, and spaces between threes |
| Labels are opaque | `1-20` was one seat, `A-F` one row, `1.0` and `#REF!` labels | Refused, unless a neighbour shares an end (`7-1`, `7-2`), which ranges can't. `1.0` is 1 |
| A capacity makes a pool | `Stalls, A, 20` was standing room | Refused if the line has a row |
| A gap in the numbers is no gap | 1, 7 and 8 were sold as adjacent | The importer ends the run there |

Expanding `1-20` in a `seat` column was rejected: `101-7` is a real label, and would have become 95
seats. A column called `seats` says that it holds ranges, so there they are expanded.

For gaps, one step for each row was rejected, since a row may run 5 3 1, then 101 102, then 2 4 6.
The row is cut at each jump over 2, and each part counts in ones or twos by itself. In doubt the run
ends, because a pair that is wrongly apart costs a sale of two, and one wrongly together a complaint.

New names for columns (`block`, `number`) count only where the plain name is absent. Otherwise a file
with both `Section` and `Block`, which loaded, would have been refused.

## Speed

A dry run of 250,000 single-seat lines took 0.29 s, and 0.77 s with the lines shuffled. Creating that
event on a local group of five took 0.39 s. One run each, on a busy 32-core machine.
