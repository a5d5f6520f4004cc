# Other words for a step, a size or an aisle were ignored

An outside tester (a model) found these in dry runs. Its scripts were `clients-1-odd-even-yes-sells-every-number`, `clients-2-no-seats-column-is-not-held-against-the-run` and `clients-3-aisles-sides-and-ga-lines-are-misread`. 0.3.0 has them too.

| How it showed | Cause | Fix |
|---|---|---|
| A run from 1 to 7 with `Odd/Even` = `Y` gave seven seats | A cell that said both odd and even agreed with any step, and `1` was read as a step | It agrees only with an even step. Under such a heading 1 is a yes, and a no under `Consecutive` rules out a step of 1 |
| `No. Seats` or `Row capacity` was not held against the run | Each wording was listed by itself | Any heading that is made only of words for seats, rows and sizes is. Its number may also be the file's, as `Total capacity` often is |
| `House side` and `Left/Right` parted no seats | The whole heading had to be one known word | Its last word decides |
| Seats on both sides of a stated aisle were neighbours | Nothing knew the word | Single seats are parted there, and a run with an aisle inside is refused |
| `Floor,GA,500` was one seat | Any line with a seat was seated | A number with no neighbour in such a row is refused |
| A second run under `From 2` and `To 2` was dropped (`clients-6-a-lines-second-run-is-dropped`) | The number hid the heading | It is held against the first, so the line is refused |
| `101-12` gave 90 seats, and `Stalls odd` had the even seats too | Each has a second reading | Both are refused without a count or a step |

**Faults of that fix.** Another tester (a model) found them, with the scripts `venues-1` to `venues-3`. The first version judged each cell under an aisle's heading by itself. So `Distance to aisle` cut a row into single seats, a tick was taken for an aisle's name, and the aisle `N` for a no.
The second looked for one of two patterns in a row's cells, and [was replaced too](aisle-columns-were-guessed-at.md). And since headings for odd sides have no end, a cell that says odd or even is held against its run under any heading.

Reading `Odd/Even` = `Y` as a step of 2 was rejected, since the importer refuses what it would have to guess. The cost is that a file which means all seats by `Odd/Even` must now say `both`.

**Tests.** `manifest.Wordings.*`.
