# A refused creation's retry gave another reason

An outside tester (a model) found it while trying the fixes for 0.4.0. Its script was `clients-2-a-refused-creations-retry-has-other-bytes-and-false-advice`.

**How it showed.** A keyed creation named a group that its gateway's cluster file lacked, and got `invalid`. Through a gateway with a newer file, the same stored refusal advised `upgrade finish`, long after the switch.

**Cause.** The first reason came from the gateway's own file. The second is added to any `invalid` of a keyed command with a new field.

**Fix.** The reason now follows from the request alone. Where the switch could be the cause too, it names both.

**Test.** `scenarios.creations.a_gateway_with_an_older_file_repeats_a_creation`.
