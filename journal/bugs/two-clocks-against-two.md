# Four replicas sell nothing after a power cut, if two clocks are 2 s off

An outside tester (a model) found it in 0.3.0. Its script was `clock-4`.

**How it showed.** Every call timed out. Yet `status` showed a leader and four ready replicas, and each gave `/readyz` 200.

**Cause.** Nobody has a reckoning after a power cut, and either pair of clocks may be the wrong one. The leader said so only in its log.

**Fix.** **None yet**, for the wait or for the report.

| Option | Verdict |
|---|---|
| Take either pair if they are within 5 s | No. That [opened a sale early and ended a hold](record5-1-two-clocks-under-5-s-ahead-decide-after-a-restart.md) |
| Take the middle | No. It is sure to be within 1 s only if the pairs are under 2 s apart |
| Log both times, and put off only requests whose answers differ between them | Sound, but not built. It needs a new field in entries, and a way to put off a logged write |

**Test.** `sim.Seeds/WrongClocks.TwoOfFourStopTheSaleAfterAPowerCutUntilOneIsSet` asserts the wait.
