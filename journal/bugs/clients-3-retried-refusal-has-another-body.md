# A retried refusal had another body

`clients-3-retried-refusal-has-another-body`

**Found by.** An outside tester (a model), at d131133.

**How it showed.** After a correction, the retry of a logged `mismatch` or `invalid` had another `detail`, or a false one.

**Cause.** The detail was worked out from the event as it was at the retry.

**Fix.** An amendment's detail comes from the request alone. A keyed `mismatch` has none, and its title points to the dry run; that is the cost. Storing the sentence with the result was rejected: replicas would have to agree on wording for good.

**Test.** `scenarios.answers.a_logged_refusal_is_repeated_byte_for_byte`.
