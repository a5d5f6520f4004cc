# A replica's metrics failed `promtool check metrics`

An outside tester (a model) found it in 0.3.0. Its script was `replica-metrics-fail-promtool`.

**How it showed.** Eight names had abbreviated units, such as `_ms`.

**Cause.** The monitor printed the figures of `status --json` as they were.

**Fix.** It converts them to Prometheus's base units. The check cannot pass while the old names are there, and dropping them at once would leave no alert that covers both releases during an upgrade. So both are given until the group switches to format 5. The cost is that operators must change their alerts before that.

**Test.** `monitoring.metrics_are_in_base_units` and `monitoring.metrics_keep_their_old_names_too_until_the_switch`.
