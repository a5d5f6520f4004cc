# Three cells were read without regard to the rest of the file

An outside tester (a model) found them on real processes.

| How it showed | Cause | Fix | Test in `Meaning` |
|---|---|---|---|
| Of the channels `M` and `N`, the second went on general sale | `N` was always "no" | It is refused beside another code of its length | `ACodeForAChannelIsNotTakenForNo` |
| In minor units `950.000` cost 950000, and `4950.000` cost 4950 | Each price was read alone | A mark that is read in both ways is refused | `AMarkIsNotReadInTwoWays` |
| In 1 2 4 6, the seats 4 and 6 were adjacent if they had a tier of their own | Gaps were judged by one tier's seats | They are judged by the row's numbering | `AGapIsOneInAnyTier` |
