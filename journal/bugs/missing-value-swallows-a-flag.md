# A flag without its value swallowed the next flag

An outside tester (a model) found it in 0.3.0.

**How it showed.** With `KEY` unset, `add-seats --key $KEY --dry-run` put 500 seats on sale for good. Two holds with `--key $KEY --json` shared the key `--json`.

**Cause.** The parser takes any word as a value. The earlier guard saw only an empty word, which takes quotes.

**Fix.** Every flag refuses a separate value that names a flag of its command. `--key=--json` still spells one.

**Test.** `scenarios.slips.a_flag_without_its_value_swallows_no_other`.
