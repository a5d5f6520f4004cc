# Two events could not be created under the same key

An outside tester (a model) found it, with the script `gateway-5`.

**How it showed.** The manual asks only that a key be unique within its event. But the second creation under the key `create` got `id_reused`.

**Cause.** The catalogue stores every creation's answer in one scope.

**Fix.** From format 5 the catalogue files a creation's result under a digest of its key and its name. Callers send what they always sent, so programs of 0.3.0 get the same answers.
A key that is already stored by itself stays so for every name: its use for another name may have been called "not done", which is final. IDs with a counter stay in one scope, as their callers count within the catalogue.

| Rejected | Why |
|---|---|
| After `id_reused`, the client reserves again under that digest | Commit ab5617ff did, and another outside tester (a model) showed two wrong answers, with the scripts `estate-1` and `estate-2`. A gateway of 0.3.0 called such a creation "not done". And once the name was free, the same key with another file made a second event |
| The client always sends the digest | A retry would not find what 0.3.0 stored, nor 0.3.0 what this release stores |

**Test.** `scenarios.creations.each_event_may_be_created_under_the_same_key`, and `scenarios.previous_imports.a_creations_key_belongs_to_its_name_from_the_switch_on`.
