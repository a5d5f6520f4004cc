# Two events could not be created under the same key

An outside tester (a model) found it, with the script `gateway-5`.

**How it showed.** The manual asks only that a key be unique within its event. But the second creation under the key `create` got `id_reused`.

**Cause.** The catalogue stores every creation's answer in one scope.

**Fix.** If the key has other content there, the client reserves under a hash of the key and the name. If that conflicts with a live event, the first refusal stands, since the key may have made that very event.
Always hashing was rejected: a retry would no longer find what 0.3.0 stored, nor 0.3.0 what this release stores. A later use of a key costs a few more calls to group 0.

**Test.** `scenarios.creations.each_event_may_be_created_under_the_same_key`, and the simulator's `--seasons`.
