# An interrupted `verify-backup` left payloads in the temporary folder

An outside tester (a model) found it in 0.3.0. Its script was `guards-9`.

**How it showed.** After Ctrl-C, a copy of a group's state stayed in `$TMPDIR`, where no erasure reaches it.

**Cause.** Only a destructor removed it. `backup` and `restore` left their drafts in the same way.

**Fix.** In all three commands a thread waits for SIGINT, SIGTERM and SIGHUP, removes every draft, and ends the process by that signal. A flag for the main thread would wait for a whole state to load. A draft is also locked, and `verify-backup` removes its user's unlocked ones. Drafts of a killed `backup` stay, since one may be a whole copy, and the last.

**Test.** `scenarios.backup_tools.an_interrupted_verification_leaves_no_copy`.
