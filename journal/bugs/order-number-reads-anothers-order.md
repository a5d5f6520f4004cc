# An order number under a reused name read another buyer's order

An outside tester (a model) found it in 0.3.0. Its script was `gateway-1`.

**How it showed.** After `gala` was archived and created anew, `GET /v1/events/gala/orders/ord_1` and `tessera order` gave the new event's first order, with its payload.

**Cause.** The gateway looked for an order number only in writes, and each command had to remember to ask for the event's ID.

**Fix.** `json::needs_event_id` names the parameters that mean something in one event only. The gateway holds every path and query to that list, and the command line every argument. It now has `seen` too.
Deciding by the command was rejected: an export's later pages have cursors that the caller never gave.

**Test.** `scenarios.slips.an_order_number_reads_nothing_under_a_reused_name`.
