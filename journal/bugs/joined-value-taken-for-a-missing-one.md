# `--payload=--json --json` was refused

An outside tester (a model) found it while trying the fixes for 0.4.0.

**How it showed.** The command said that the value was missing, and advised the spelling that had been used.

**Cause.** [The guard against swallowed flags](missing-value-swallows-a-flag.md) took a value for a separate word if any word of the command line equalled it.

**Fix.** It also looks whether the value is joined to its own flag. Looking only at the word before the value was rejected, since some flags take two values.

**Test.** `scenarios.slips.a_flag_without_its_value_swallows_no_other`.
