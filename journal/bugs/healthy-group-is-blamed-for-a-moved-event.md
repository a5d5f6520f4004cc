# A healthy group was called silent for an event that had left it

An outside tester (a model) found it while trying the fixes for 0.4.0. Its script was `venues-1`.

**How it showed.** An event moved from group 0 to group 1, which then died. Up to 41% of another event's buyers in group 0 got 429.

**Cause.** A gateway learnt where an event is only from an answer. So it [booked the waiting calls](silent-group-fills-the-gateway.md) to group 0, whose own calls then found its room full. The client below knew better all along.

**Fix.** The client tells the gateway of each move that it hears of. An event that is between two groups counts for neither, and its calls have a room of their own.

Timing only events was rejected: each of a dead group's thousands of events would get its first calls in unbooked. Learning the group from a timeout was rejected too, since that takes 5 s.

**Cost.** An answer costs one more look at an empty set.

**Test.** `scenarios.crowds.the_group_that_an_event_has_left_is_not_blamed_for_its_silence`.
