# The feed misstated a channel's standing places

An outside tester (a model) found it: sale-6-feed-misstates-standing-places-of-a-channel.

**How it showed.** A hold of 50 standing places gave the same changes from a channel as from the general sale, so a reader of the feed showed the public places as gone.

**Cause.** Places that went back to a channel got a `blocked` change, but those that left it got none.

**Fix.** From format 3, such a hold comes after an `unblocked` change for its standing places. Readers need no new rule.

Old `blocked` and `unblocked` changes also showed today's prices. Their records now carry their revision. The change after an expiry has no request whose
format could decide, so it takes the revision of the record before it when it is read.

**Cost.** One more change for each such hold. The inventory's tables have format 3.

**Tests.** `Corrections.AMapAndTheFeedStayTheWholeTruth`, which now follows the pools too, and `Corrections.AnAmendmentChangesNoEarlierChange`.
