# Purchases were shed with the read of their labels

`clients3-1-purchases-are-shed-with-their-label-read`

**Found by.** An outside tester (a model), at d131133, in a later search.

**How it showed.** In an overload, a gateway that had not served an event answered 23 to 25 of 30 purchases with 429.

**Cause.** The manifest's read, which comes first, was an ordinary call.

**Fix.** `Request::urgent` marks a look-up that a purchase waits for. A gateway's thread has one such read for each event at most, and only a call on a hold makes a name's look-up urgent.

**Test.** `scenarios.overload.a_purchase_is_not_shed_with_its_look_ups`.
