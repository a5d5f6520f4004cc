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
