# What the CSV import refuses

The risk is a file that loads and means something else, since an event's manifest never changes.
Two sample venues were rewritten in about 65 ways each, as spreadsheets and people save them.

| Silent misread in the first version | Now |
|---|---|
| A `Total` row became a second pool, which doubled the standing places | Refused |
| `Stalls.`, a full-width `Stalls` or a decomposed accent on one line made a new section | Refused: names are compared after ICU's NFKC case folding |

Look-alike names are refused and not merged, because labels are opaque and either spelling could be
the right one. The cost is that a section cannot have both a row `aa` and a row `AA`. Prices in
exponent form are still refused, with their line.

A dry run of 250,000 single-seat lines took 0.29 s, and 0.77 s with the lines shuffled. Creating that
event on a local group of five took 0.39 s. One run each, on a busy 32-core machine.
