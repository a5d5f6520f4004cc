# A JSON manifest sold look-alike seats twice

An outside tester (a model) found this on real processes: `sale-8`.

**How it showed.** Two buyers got A 1, in `Balcony` and in `BALCONY`.

**Cause.** Only the reader of CSV compared a file's labels with each other.

**Fix.** Every manifest passes `review_places`. Labels that the event already has are let be, so it still takes its own manifest. `api::validate` would have been the wrong place, because replicas decide logged entries by it.

**Tests.** `scenarios.imports.json_passes_the_checks_of_a_spreadsheet`.
