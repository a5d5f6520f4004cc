# A range beside a quantity invented seats

An outside tester (a model) found this on real processes: `sale-5`.

**How it showed.** `1-4` with a quantity of 4 sold `1-4` to `1-7`, and `Standing` sold `Standinh`.

**Cause.** Any label with a count was counted on from, in its last number or letter.

**Fix.** Without a last seat, a run starts only at a number with at most a short prefix, or at one letter. Looking for ranges there would have left words and lists. Ranges in sections and longer ranges of rows are refused too.

**Tests.** `Runs.CountOnlyFromWhatIsPlainlyASeat` and `Labels.RangesAndEscapesAreRefusedWhereverTheyStand`.
