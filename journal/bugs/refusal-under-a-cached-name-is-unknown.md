# A refusal was called unknown under a cached name

An outside tester (a model) found it, with the script `clock-8`.

**How it showed.** A gateway remembered a name whose event had been archived. A hold without a key went on to the next event of that name, and got `sold_out` with the outcome "unknown".

**Cause.** The gateway judged both writes as one operation, and `event_archived` may hide an effect.

**Fix.** Once the name leads to another event, the call begins a new operation. Whatever the first write did was deleted with its event.
A write to a hold or an order stays "unknown", since a purchase or refund that was ordered twice may be in the old event's export.

**Test.** `scenarios.creations.a_refusal_by_the_next_event_of_a_name_is_not_done`, and `scenarios.answers.a_purchase_that_first_met_the_archived_event_of_its_name_is_unknown`.
