# `TESSERA_CONFIG` overruled `--config`

An outside tester (a model) found it in 0.3.0. Its script was `votes-13`.

**How it showed.** `group drain --config staging` drained the live cluster. So did `group open`, `hand-over` and `vouch` act on the variable's file.

**Cause.** Sibling subcommands share one set of flags, and the parser applies a variable for each subcommand, also those that were not given.

**Fix.** The variables are only the flags' initial values, and the parser no longer knows of them. Giving each subcommand its own flags would have left the trap for the next one.

**Test.** `scenarios.slips.a_flag_beats_its_variable_in_every_command`, which finds the commands by their help.
