# A price in "dollars and cents" sold at a hundredth

An outside tester (a model) found this on real processes: `sale-4`.

**How it showed.** `49.00` under `Price (dollars and cents)` sold for 49 cents.

**Cause.** Any minor unit in a remark made the column minor, and `.00` was dropped before the price was read.

**Fix.** A remark that names both units is refused, and so is a minor column in which every price has two decimals. One such cell is not enough, since programs write `4950.00` for cents.

**Tests.** `Remarks.AUnitThatCouldBeMajorOrMinorIsRefused`.
