# An import that was refused was done at its retry

An outside tester (a model) found it, with the script `estate-3`.

**How it showed.** An import got `name_taken`. The name's event was archived, and the same file was imported under another key. The first key's retry then got 201, with that event. No second event was made.

**Cause.** After `name_taken`, the client looks whether an earlier release made the name's event from the same file, and then reserves again under a derived key. It did so also for an event of the very manifest that it had sent.

**Fix.** It reserves again only with an older reading.

**What is left.** If a program of an earlier release imports that file between the refusal and its retry, the retry is still called done. The catalogue does not say when an event got its name.

**Test.** `scenarios.creations.a_refused_import_stays_refused_when_the_same_file_gets_the_name`.
