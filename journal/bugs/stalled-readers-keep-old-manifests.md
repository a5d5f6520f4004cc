# Stalled readers took a gateway to three times its memory

An outside tester (a model) found it in 0.3.0. Its script was `gateway-2`.

**How it showed.** 200 readers, each stalled on another revision of a stadium's manifest, took 2.5 GB.

**Cause.** An answer kept the whole event of its revision alive, which the cache no longer counted. So did a stalled stream.

**Fix.** An answer keeps only the text, which counts in the readers' room while any answer has it. A stream keeps only the event's ID.

**Test.** `scenarios.crowds.stalled_readers_of_old_manifests_count_against_the_memory`.
