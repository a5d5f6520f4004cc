# The curl example failed after the tutorial

An outside tester (a model) found it in 0.3.0. Its script was `sale-17`.

**How it showed.** It got `name_taken`. So did the tutorial after the README's commands.

**Cause.** All three created `gala`, the tutorial with a limit for each buyer.

**Fix.** The example imports `gala` only if it is missing, and the README's event has another name.

**Test.** `scenarios.examples.the_curl_example_runs_after_the_tutorial`.
