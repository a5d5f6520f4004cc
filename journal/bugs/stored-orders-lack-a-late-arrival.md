# `dump-log --orders` lacks an event that arrived after the checkpoint

An outside tester (a model) suspected it, and a developer (a model) showed it on real processes. It has no script, and is open.

**How it shows.** An event with an order moves to a group, whose replica then stops. The command lists no order of that event, and exits with 0.

**Cause.** It reads only the checkpoint. The manual sent the reader to the log for the rest, but there an arriving event is raw pieces, not purchases. No sale is lost by it.

**No fix was built.** The command would have to apply the log. In a history that was set aside nothing says where the commits end, and a replica may lack payloads that went to three others. The manual now states the limit.

**Test.** `scenarios.stored_orders.the_orders_of_an_event_that_has_just_arrived_are_listed` is expected to fail.
