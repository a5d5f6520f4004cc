# Renaming an archived event exited with "unknown"

An outside tester (a model) found it, with the script `sale-19`.

**How it showed.** Without `--key` it exited with 3, so a script that repeats on 3 never ended.

**Cause.** The command line draws a key for each write, and the library takes any key for a possible retry. Other commands read the event first, and stop there.

**Fix.** An amendment reads the event first too. Telling the library that the key is new would not do, since even a first try may be ordered twice.

**Test.** `scenarios.creations.renaming_an_archived_event_is_not_done`.
