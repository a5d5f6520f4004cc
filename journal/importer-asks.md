# The importer asks instead of guessing

**The problem.** The importer had 5,025 lines, and each outside check found new words that it misread. `Status` = `Blocked` went on sale. `Start,Bis,Qty` of `12,18,4` sold 12 to 15.
A tier `Aisle` two seats deep paired only the seats across the aisle. Meanwhile `Armrest` = `Removed` was refused. Each fix was a longer list of words, and one had to be taken back.

**The rules now.**

1. A column that is not read, and has something in it, must be named in `--ignore`. The refusal shows its cells and prints the flag.
2. Only `run`, or a line for each side, marks an aisle. A row that hints at one must fill in `run`.

That deleted `rivals`, `aisles`, `aisle_words` and the guesses at headings: about 1,050 lines for 330. The importer has about 4,290, and the aim is 4,000.
What is left above that is `totals`, `splits` and `remarks`, which guard columns that are read, so that no flag replaces them.

| Option | Verdict |
|---|---|
| `--ignore` also silences a hint at an aisle | Rejected. People paste the printed flag unread, and `Aisle after` would then pair seats that 0.4.0 parted. The property test pastes it blindly, and still finds no false pair |
| Excuse marks at the two ends of a row | Rejected. `Aisle after` on seat 1 is such a mark. It would be the first patch of a new list |
| A hint is any mention in the row | Too wide. `Entry aisle` = `3` on every seat marks no place, so an ignored column hints only if the row's seats differ in it |
| A file with standing places states its total | Not built. A plain file must load with no flag, and most have a floor |
| `--ignore` may name a column that is read | Rejected. The flag would then change the reading, and would have to be part of a request's identity. As it is, a retry may add it |

At first, columns such as `Block` needed no flag, since they part seats, and neither did `X` or `ID`. An outside tester (a model) put `yes` under `Block`, and the seat went on sale. Now the first kind needs the flag, and the second passes only with numbers.

**What it costs.** A caller who pastes the flag unread now sells a seat marked `Killed`, which 0.4.0 refused. The refusal shows such cells, and the manual says so in bold.

**Retries.** 0.4.0 parted seats by `Aisle after`, so the event's manifest is one that no reading of this release gives, and a retry was refused as a bad file.
Keeping the old code as one more older reading would have kept 500 lines. Instead a file in doubt gets its origin too, and asks the catalogue whether the name's event came from the same bytes.
My first try read the origin from the event's manifest, which needs no write. It failed for an event that had been amended since, because that manifest is packed anew without it.
The manifest that such a retry sends has the doubtful rows fully parted, in case the first try reserved the name and never created the event.

## Why it stays above 4,000 lines

It has 4,302. We read it again for guesses that the two rules make needless, and found none: each that is left concerns a column that is read, and has its tests.
So each cut would sell something wrongly, or refuse or misread a file that 0.4.0's manual allows.

| Cut | Lines | What it would cost |
|---|---|---|
| `totals` | 321 | A sum that is not called one sells the house twice |
| `numbering`: only a step of one adjoins | about 200 | Rows numbered from the centre silently lose their pairs. The old reading would have to stay for retries |
| `splits`: every line must have the header's width | about 110 | Files that leave out empty last cells are refused, and `Floor,12,000` under three headings still sells 12 places |
| `remarks`: none but on prices | about 60 | `Accessible (Y/N)` is refused |
| `No.` is never the seat | about 50 | `Section,Row,No.` is refused |

Two samples were also written in 129 other ways, as spreadsheets and people save them. None was misread. Of the ordinary forms, only a further column and prices such as `8.950E+01` are refused, each with its line and cause.

## Details that the manual leaves out

As they stood at 66795804.

- *Columns (heading; meaning).* `standing`: The size of a pool, which is named by its section. The row must be empty, `GA`, `standing`,
  `n/a` or `-`.
- *Columns (heading; meaning).* `channel`: The channel that the places are kept for. An empty cell, `public`, `general`, `open`, `none`,
  `no`, `n`, `false`, `0` or `-` means the general sale, but `N` is refused beside a code such as `M`. A pool has one line for each channel.
- *Remarks.* A heading may have a remark in brackets, as in `Price (EUR, incl. VAT)` or `Capacity (max persons)`. Each of its words must be
  known to be harmless on that column. Otherwise take the remark out, or rename the column: Refused: Because the column could hold. `Seat
  (qty)`, `Capacity (m²)`: Something else than its name says. `Price (VAT)`, `Price (booking fee)`: A charge. Beside `incl.`, `excl.`,
  `with` or `without`, these words pass. `Price (dollars and cents)`, `Price (GBp)`, `Price (c€)`: Major or minor units. `Price (cents)`, if
  every price is like `49.00`: Major units.
- *Other columns.* You need not name an empty column, or one of numbers under `x`, `y`, `angle`, `id`, `line` and the like. You cannot
  ignore a column that is read; rename it. When you add places, a file that adds none needs no flag. `No.` or `Number` may count the lines.
  It is taken for the seat only if it stands after the row, and the rows share some numbers. Otherwise rename it to `seat`.
- *Order and adjacency.* Labels are text of up to 64 bytes, so `1` and `01` are different seats. Only a label like `12.0` is read as `12`.
  The gateway and the command line find a seat, row, section, tier or pool whether its accents are typed as one character or as two.
- *Order and adjacency.* A run with a count and no last seat must start at a plain label, such as `7`, `A7` or `C`.
- *Order and adjacency.* Two single seats adjoin only if they follow each other in their row, have the same tier and `run` cell, and their
  labels plainly say so, in the digits of any script. They must also agree in each column that names a part of the venue, such as `Block`,
  `Zone`, `Side` or `Level`. Such a column must still be named, since it could say more.
- *Order and adjacency (single seats; runs).* 1 2 4 6 7: Three. A row that counts in ones has no sides.
- *Order and adjacency (single seats; runs).* 1 3 9 10 4 2: Four: 1 and 3, then 9, then 10, then 4 and 2. 5 3 1 101 102 2 4: Three. A block
  in another hundred has a numbering of its own.
- *Order and adjacency.* When you add places, the event's seats count too: 4 and 6 do not adjoin if the event has 5.
- *Order and adjacency.* Seats with the same `run` cell adjoin unless their labels put another seat of the row between them. So fill it in
  for a row that skips 13, or whose seats have names. A dash counts as an empty cell.
- *Aisles.* A row of single seats that hints at an aisle in another way is refused until its `run` cells are filled in, with one value
  throughout if it has no aisle. A hint is the word aisle, gangway or walkway in a tier or a channel. It is also that word in another
  column's heading or cells, even an ignored one, if the row's seats differ there.
- *Totals.* A sum that goes on sale sells its places twice. So Tessera refuses a line that is called a total, and a pool whose size is one
  of these sums, whatever it is called or costs: The seats of a section. All other lines, all seats, or all other pools. One line is enough
  if the name sounds like a whole, as `All areas` does. The lines that share its tier, its channel or a word of its name. The sections and
  pools just above it, or just below it.
- *Totals.* Delete such a line. If it is a real area, write `more` after its size, as in `Lawn,500 more`. A pool that the event already has
  needs no such word. A sum in a seat's cell, as in `Total Stalls,2,20`, is refused too. So is a section's only row, if it has a number
  other than 1 and as many seats as such a sum; give its seats a line each. In a JSON manifest, rename a pool that is called a total. One
  that has both the name and the size of a section needs `"more": true`, which an event's own manifest has already.
- *Labels that look alike (difference; alike; not alike).* Letter case or width: `Süd`, `SÜD`. Accents, unless the label has under three
  letters or the letter stands alone: `Côté`, `COTE`: `N`, `Ñ`. Spaces, invisible characters, or the style of a dash or apostrophe: `Upper
  Circle`, `UpperCircle`. A dash, stop or underscore, unless it parts two numbers: `A-1`, `A1`: `1-1`, `11`. A final `.0`, or leading zeros
  (except among one file's seats): `A01`, `A1.0`: `1.1`, `1.10`.
- *Prices.* A file has one currency. If it names one, a file that adds places to the event may name no other. The event has 2 decimals
  unless you pass `--decimals`. A file that names a currency with another number in ISO 4217, as `Price (JPY)` or `¥` does, needs that flag.
  For an event in whole euros, leave out the currency's name and sign. `49,50 €`, `CHF 49.50` and `$1,250.00` are all understood. A price
  such as `1.250` or `1,250` is refused as ambiguous if the currency has two decimals. It means 1250 if the currency has none, and 1.25 if
  it has three.
- *What a file may look like (refused; what to do).* Text that is valid both in UTF-8 and in the encoding that you named: `Süd` reads as
  `S眉d` in GBK: Save it as "CSV UTF-8". A single label that looks like a range or a date, such as `1-20` or `20-Jan`: If it is a real seat,
  give it as a first seat with a count of 1. A range such as `101-12`, or a run without a step in a section, row or block such as `Stalls
  odd`: Write the last seat in full, or give the step. A seat such as `Aisle`, `Gap` or `Pillar` among numbered ones: Delete the line, and
  mark the gap in `run`. A lone number as the seat of a row such as `GA`: Put it in a `standing` column. `#REF!`, `NaN`, `="01"` or
  `1.01E+02` in a label, a repeated seat, a stray quotation mark, or a cell under no heading: Mend the cell. An empty section or row, as
  merged cells leave, or a ditto mark: Fill in every line. A number that its comma may have split, such as `1,250`: Drop the comma. For two
  cells, write `1.00,250`.
- *Other headings.* A heading in brackets is read only if the file has no better one, and must otherwise be ignored. A second name for the
  section, as `Block` is beside `Section`, must be ignored too, and then only parts seats.
- *Retries.* An event keeps its seats and runs, and the retry of an import that was done gets its first answer, even if a newer release
  reads its file otherwise or refuses it. `--ignore` is no part of a request's content, so a retry may add it. If the first answer was a
  refusal and the file is now refused too, the retry may get `invalid_manifest` with the outcome `unknown`. It changes nothing. A retry must
  send the same text, but for its line ends and byte-order mark. A group that still runs log format 3 or 4 knows an import only by its seats
  and runs. There, a new import with an idempotency key is refused if an earlier release would have found other runs in the file. Send it
  without a key, or run `tessera upgrade finish`.
- *A request's content.* From format 5 on, `AddSeats`, `CreateEvent` and `ReserveEvent` are known by two digests instead, with 30 and 32
  bits. A request that shares either is a retry. The top 2 bits of an addition say whether it came from a spreadsheet, and whether 0.3.0
  reads that otherwise. If it does, another spreadsheet is no retry by the second digest.
- *A request's content (the caller sent; first digest; second digest).* A manifest: Of the manifest, unpacked: The same. A spreadsheet: Of
  its bytes and the caller's options: Of the manifest that 0.3.0 makes of it.
- *A request's content.* A key from before the switch knows only the first command's bytes. So after `id_reused`, the gateway and the
  command line also send what 0.3.0 and 0.2.0 made of the file.
- *A request's content.* A packed manifest is one zstd frame. A skippable frame may follow, with the currency, those two digests, and
  whether 0.3.0 reads the file otherwise.
