# `group retire` from an outdated file left the new machine's payloads

An outside tester (a model) found it in 0.3.0.

**How it showed.** The file had missed a `replace` in the retiring group. The command warned of the old address, and the new machine kept its log and state.

**Cause.** The command brought the file up to date for every group but the one that leaves.

**Fix.** It asks that group too. Writing off a silent group takes 3 s longer.

**Test.** `scenarios.groups.a_retirement_reaches_a_machine_that_its_file_has_missed`.
