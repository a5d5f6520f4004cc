# Calls for a silent group locked out the other groups' buyers

An outside tester (a model) found it in 0.3.0. Its script was `gateway-6`.

**How it showed.** With one group down and 3,000 holds a second for it, 31% of another group's holds got `too_many_connections`.

**Cause.** Each call kept its connection's place and its body's room until it timed out, whether or not its caller was still there.

**Fix.** Once a group has answered nothing for 100 ms, new calls for it count in a room that holds three quarters of the connections and of the sales' memory. The rest get 429.
Freeing the places of callers that have gone was rejected: patient callers fill the gateway just as well, and the calls that are left behind would have no bound.
The cost is that a gateway with one group refuses from 7,500 waiting calls in a failover, where it took 10,000.

A second outside tester (a model) got round that with an event that had moved to the silent group, since the gateway still took it to be where it was created, and with lists of events. So the gateway now times each event too, which needs no guess at its group, and lists, creations and archivings count like other calls.

That tester also found that a dead group kept the one room full, so a group that was 140 ms away, or failing over, had 20% of its holds refused. Each group may now fill three quarters of what the others leave.

The guess at the group then [blamed a healthy one](healthy-group-is-blamed-for-a-moved-event.md).

**Tests.** `scenarios.crowds.a_silent_group_leaves_room_for_the_others_buyers`, and those after it.
