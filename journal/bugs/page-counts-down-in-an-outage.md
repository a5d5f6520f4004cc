# The page counted a hold down to nothing in an outage

An outside tester (a model) found it in 0.3.0.

**How it showed.** After 45 s without the replicas it said "held for 0:00", though 22 s were left.

**Cause.** The countdown went by the browser's clock alone.

**Fix.** While the hold cannot be read, the page shows the time that was left at its last look, and says that holds stand still while the servers are down. It cannot tell an outage from its own network's failure, so it claims no more.

**Test.** `test_the_countdown_stops_while_nothing_is_heard_of_the_hold`.
