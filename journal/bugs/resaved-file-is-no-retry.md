# The same file, saved again, was no retry

An outside tester (a model) found it while trying the fixes for 0.4.0. Its script was `venues-6`.

**How it showed.** Under the same key, an addition with other line ends got `id_reused`, and a creation with `price (€)` for `price (EUR)` got `event_exists`.

**Cause.** [Telling other files from retries](other-file-passes-as-a-retry.md) went by the bytes where 0.3.0 reads a file otherwise, and by the spelling of a currency.

**Fix.** A file's digest leaves out its byte-order mark, the style of its line ends and its last empty lines. A manifest keeps its currency's code with its sign, and signs are compared where one has no code.
Hashing the cells was rejected: stored keys would then depend on the reader, which changes. So other edits to such an addition still get `id_reused`, with the outcome `unknown`, and the manual says so.

**Tests.** `scenarios.imports.a_file_with_other_runs_is_no_retry` and `a_file_in_another_currency_is_no_retry`.
