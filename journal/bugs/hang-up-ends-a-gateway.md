# SIGHUP ended a gateway without a word

An outside tester (a model) found it in 0.3.0.

**How it showed.** The calls in hand lost their answers.

**Cause.** The signal had its default action.

**Fix.** A gateway ignores it. It has nothing to reload, and tools that rotate logs send it.

**Test.** `scenarios.crowds.a_gateway_outlives_its_terminal`.
