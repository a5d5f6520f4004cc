# A live event was called archived

`clients-6-live-event-is-called-archived`

**Found by.** An outside tester (a model), at d131133.

**How it showed.** With group 0 away, a gateway gave 410 for a name whose earlier event it had cached.

**Cause.** A failed look-up of the name was taken as confirming it.

**Fix.** The look-up's own failure is the answer. So with group 0 away, an archived event's name gives 504 too.

**Test.** `scenarios.answers.a_live_event_is_not_called_archived`.
