# Two events could not be created under the same key

An outside tester (a model) found it, with the script `gateway-5`.

**How it showed.** The manual asks only that a key be unique within its event. But the second creation under the key `create` got `id_reused`.

**Cause.** The catalogue stores every creation's answer in one scope.

**It is open.** Commit ab5617ff tried a fix: after `id_reused`, the client reserved again under a hash of the key and the name. Another outside tester (a model) then showed two wrong answers.
A gateway of 0.3.0 called such a creation "not done", since it never tries the hash. And once the name was free, the same key with another file made a second event. Both are worse than a refusal, so that was undone.
Always hashing was rejected: a retry would no longer find what 0.3.0 stored, nor 0.3.0 what this release stores. Left to try: let the catalogue itself scope keys by name, from a switch on.

**Test.** `scenarios.creations.each_event_may_be_created_under_the_same_key`, which is expected to fail.
