# Blocking the row `--` blocked its whole section

An outside tester (a model) gave the lead, and a developer (a model) showed it on real processes.

**How it showed.** `event block gala --seats S --` succeeded, for all of the section `S`.

**Cause.** The parser takes `--`, `++` and `%%` for the end of a list, and drops them.

**Fix.** Every command refuses those words among the labels of `--seats`. The gateway takes any label.

**Test.** `scenarios.arguments.a_label_that_is_the_parsers_own_mark`.
