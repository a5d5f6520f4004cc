# An import from before the upgrade was "not done"

`sale4-3-import-from-before-the-upgrade-is-not-done`

**Found by.** An outside tester (a model), in this release's own fixes.

**How it showed.** The stricter importer refused the retry of a file that was on sale.

**Cause.** A refusal of a file was taken as proof about every try, though releases read files differently.

**Fix.** With a key it is proof only if the name does not exist, or the event has never been corrected. Otherwise the outcome is `unknown`, also for a file that no release ever took. That is the cost: no request can ask whether a key is used without using it.

**Test.** `scenarios.answers.a_bad_file_is_not_done_only_if_no_try_can_have_taken_it`.
