# Events of earlier releases keep their false pairs

An outside tester (a model) found this on real processes.

**How it showed.** An event that 0.3.0 imported sells the same seats as neighbours after the upgrade.

**Cause.** Runs are stored with the event, and the file is not.

**Fix.** None: this is open. The stored manifest does not say whether a run was guessed or stated, so parting runs at the upgrade would overrule a `run` column and every JSON manifest. The operator blocks one seat of each false pair.

**Tests.** `scenarios.previous_imports.an_event_that_it_imported_sells_no_false_pair`, which is expected to fail.
