# A drain alternated between two targets that failed

An outside tester (a model) found it, with the script `operator-2`.

**How it showed.** Two new groups were the emptiest, and the source's cluster file lacked both. The balancer ordered the targets 2, 3, 2, 3, and never group 0, which would have taken the event.

**Cause.** It remembered only an event's last order.

**Fix.** It remembers each target of the orders in a row from one source. It takes an untried one first, and otherwise the one that it tried longest ago. Relieving a busy group does the same, among the groups that have no more than the mean load.

**Test.** `Balancing.EveryTargetIsTriedBeforeOneThatHasFailed`.
