# `--seats` dropped square brackets

`clients3-5-seats-flag-strips-brackets`

**Found by.** An outside tester (a model), at d131133, in a later search.

**How it showed.** `--seats [Box] A 1` held a seat of the section `Box`.

**Cause.** CLI11 reads such a word as a list, for options that allow extra arguments.

**Fix.** `--seats` takes its words as one group, without that setting. `event create` also checks a name by the gateway's rule.

**Test.** `scenarios.answers.square_brackets_are_part_of_a_label`.
