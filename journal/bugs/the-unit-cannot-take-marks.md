# The packaged unit could not take `--marks`

An outside tester (a model) found it. Its script is `hosts-10`.

**How it showed.** With `--marks` in `TESSERA_FLAGS` the unit failed for ever. An operator with only the documented key could not list events.

**Cause.** The unit passes `--marks` itself, and the table of keys left operators out of `sale.key`.

**Fix.** The last `--marks` counts. The manual names `ReadWritePaths` and the key. Both units also start after `time-sync.target`. None of this was run under systemd.

**Test.** `scenarios.wrong_directory.the_last_marks_flag_counts`.
