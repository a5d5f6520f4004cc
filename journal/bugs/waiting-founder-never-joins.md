# A waiting founder never joined the group that had begun

**How it showed.** An outside tester (a model) started four founders of five, and vouched for three. The fourth waited for the fifth for ever (script `votes-2`).

**Cause.** The roll call never asked a founder again once it had answered.

**Fix.** It asks all of them for as long as it waits, and rejoins when one has seen an election. It costs a few datagrams a second.

**Test.** `scenarios.readiness.a_waiting_founder_joins_a_majority_that_has_begun`.
