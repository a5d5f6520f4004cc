# A copy took the mark of its running original

An outside tester (a model) found it. Its script is `votes-10`.

**How it showed.** Copies were started for a rehearsal, with their own `--marks`. The live replicas lost their marks.

**Cause.** The copy's `marks-folder` named the live folder, so the start moved the mark, with no lock and no look at the log.

**Fix.** A replica and `vouch` lock the mark. A mark moves only if the log reaches it. A copy that is as new as its stopped original still takes the mark, since that is what a move looks like.

**Test.** `scenarios.wrong_directory.a_copy_leaves_the_mark_to_its_original`.
