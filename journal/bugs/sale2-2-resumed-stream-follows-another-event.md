# A stream went on in another event

`sale2-2-resumed-stream-follows-another-event`

**Found by.** An outside tester (a model), at d131133.

**How it showed.** A viewer that resumed under a reused name got the new event's changes after its old cursor.

**Cause.** Only keys were refused under a reused name, though cursors and order numbers also count within one event.

**Fix.** One function says which calls need the ID: keys, `after`, `Last-Event-ID`, refunds and erasures. The cost is that those calls must use the ID once a name has been reused. Letting the numbers leap, as after a restore, would not have covered events that exist already.

**Test.** `scenarios.answers.no_cursor_or_order_number_goes_on_in_another_event`.
