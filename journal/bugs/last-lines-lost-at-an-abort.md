# The last lines of the log were lost at an abort

A developer (a model) noted it after [hosts-2](hosts-2-stalled-standard-error-stops-the-group.md).

**How it showed.** Lines that were logged just before a broken invariant, an uncaught exception or a crash never appeared.

**Cause.** Only an orderly end waited for the thread that writes them.

**Fix.** All of these wait for it, for at most 750 ms, and not for a reader that has stalled. The wait takes no lock, so a signal's handler can do it.

**Test.** `server.LastWords.FollowTheLinesThatWereStillQueued`.
