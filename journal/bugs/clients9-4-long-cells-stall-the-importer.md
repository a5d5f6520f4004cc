# A very long cell swelled the gateway, or stalled the importer

An outside tester (a model) found it on real processes, with crafted files.

**How it showed.** A `Channel` cell of 60 MB took the gateway to 1.4 GiB. One of 320 KB, all accents, was refused only after 20 s.

**Cause.** Such cells were folded whole. That can make text 11 times as long, and sorts accents in quadratic time.

**Fix.** Folding itself reads only the first 4 KiB, where before only one of its callers cut its input.

**Test.** `Import.OnlyTheStartOfALongCellIsFolded`.
