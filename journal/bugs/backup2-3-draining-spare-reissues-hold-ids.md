# A spare from a draining group gave out the other copy's hold IDs

`backup2-3-draining-spare-reissues-hold-ids`. An outside tester (a model) found it on real processes.

**How it showed.** Nobody wrote to the spare, yet after the takeover a kept hold ID bought another buyer's places.

**Cause.** Its own balancer went on with the drain, and that `MoveEvent` counted as the group's first write, after which its numbers never leap again.

**Fix.** A group that is spare moves nothing: the balancer passes over it, and it ignores an order that comes all the same. Merely not counting
the order was not enough, since the event could then reach a group that had leapt already, or be in transit at the leap. A flag that travels with each event would
have worked, with special cases for a copy under way. The cost: a restored drain waits for a write, or for the command to be repeated.

Found on the way: a first write within a second of the start made no leap. It now does, once the clock has passed the event's numbers.
Entries of earlier formats keep their effect.

**Tests.** `scenarios.restore.a_spare_whose_group_was_draining_stays_a_spare`, and the suite `Spare`.
