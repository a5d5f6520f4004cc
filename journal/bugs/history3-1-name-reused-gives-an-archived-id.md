# `name_reused` named an archived event

`history3-1-name-reused-gives-an-archived-id`

**Found by.** An outside tester (a model), at d131133, in a later search.

**How it showed.** From a name's third use on, a gateway sent keyed writes to the second event, for good.

**Cause.** The refusal came from the cache, which only an answer from the old event refreshed.

**Fix.** A refusal always asks the catalogue.

**Test.** `scenarios.answers.a_reused_name_is_refused_with_its_newest_event`.
