# An amendment from before the upgrade was "not done"

`sale4-2-amend-from-before-the-upgrade-is-not-done`

**Found by.** An outside tester (a model), in this release's own fixes.

**How it showed.** One that had a payload, or was cut between its steps, got `id_reused` and `not_done`, though the prices had changed.

**Cause.** d131133 logged only the bare amendment. Its retry looks exactly like a key that is used again with more content.

**Fix.** If the key has made the bare amendment, the outcome is `unknown`, and the detail says what it has done. If the catalogue has the second step, the retry gets its first answer.

**Test.** `scenarios.answers.a_key_stands_for_one_correction`. `old_data.OldData.AnAmendmentOfTwoStepsIsRepeated`.
