# Columns about aisles were guessed at

Outside testers (models) found it in dry runs. Their scripts were `last-4-ordinary-aisle-columns-are-refused-or-wrongly-parted` and `operator-1-the-middle-aisle-and-a-cross-mark-are-read-as-no-aisle`.

**How it showed.** With `Aisle left` and `Aisle right`, seats across the aisle sold as neighbours. `Near aisle` made the end seats singles. Correct flags for a block of two were refused. `Aisle after` = `Middle` was a no.

**Cause.** Three fixes in turn [tried to find the aisles](other-words-for-steps-sizes-and-aisles.md) from any column that had the word. Each looked at one column's pattern, without the runs that the rest of the file gave.

**Fix.** The runs are found first, and the question is turned round: could a mark put an aisle between two seats that would be sold as a pair? If none could, the file loads, whatever the column means.
If one could, the pair is parted only for a short list of headings, where the aisle can be nowhere else. Otherwise the file is refused, with the two seats. A change of tier is not the end of a block, since aisle seats often cost more.

| Rejected | Why |
|---|---|
| Ignoring such columns, as 0.3.0 does | It sells pairs across a stated aisle |
| Refusing every such column | Most mark only the ends of rows, and those files are right as they are |
| Parting wherever a mark may mean an aisle | `Distance to aisle` would leave single seats, and an event's runs never change |
| Reading `Aisle left` | No file says whether that is the audience's left, or which way the row is numbered |

**Holes in that fix.** Another tester (a model) found two, with the scripts `venues-1-a-cell-aisle-is-ignored-beside-a-quantity-of-1` and `venues-2-an-aisles-place-is-taken-for-its-name-or-for-a-no`.
A cell `Aisle` was looked for only on lines without a count, and now is on all. And any cell passed for an aisle's name unless it spelt an inner seat, as `C/D` and `03/04` do not. Now only one label, or plain words, are a name. Punctuation other than a dash is a mark.

A third tester (a model) found more, with the scripts `aisles-1` to `aisles-4` and `aisles-7`:

| How it showed | Fix |
|---|---|
| Two seats of the tier `Aisle` were paired across a centre aisle, since a doubt about a tier was dropped | It parts them, except at the end of a row |
| A list of seats under `Near aisle` passed for a description. The fix had caused that | Only a yes, an amount or one name does |
| `Gate B` was refused as two labels. The fix had caused that too | Words for gates and directions may stand beside a label |
| `odd` in a row's or a block's name gave every number | It counts as it does in a section's |
| A line that only said `AISLE` went on sale | It is refused among numbered seats |

A fourth found that two of those fixes went too far, with the scripts `last-1-pairs-of-the-tier-aisle-are-cut-into-single-seats` and `last-2-an-aisle-width-of-1,2-m-or-3-ft-6-in-is-now-refused`.
Two seats of the tier `Aisle` were parted even where the file showed that their block ends there. They now stay a pair at the end of a block that `run` or a part's name marks. A number with a unit of length, or with thousands, is an amount.
The first attempt, db181403, also took a missing label for a block's end, and allowed any order of lines. A fifth tester showed that it paired seats across the aisle in 55 of 399 drawn rows (`words-1` and `words-5`). It was taken back, so those pairs stay parted, as all in doubt are.

**Cost.** A file that names another aisle for each part of a row is refused, unless its labels or another column part the row there too.
What no column shows stays unseen: a block of one seat at the end of a row can have the same marks as the end of the block beside it.

**Tests.** `manifest.Venues.HaveExactlyTheirAislesOrAreRefused` draws 10,000 rows with twelve kinds of column. `manifest.Wordings.*` has the testers' cases.
