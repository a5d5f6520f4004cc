# `vouch` spoilt an identity for 0.2.0

A developer (a model) found it while tracing why the script `upgrade-1` could not tell. It was in no release.

**How it showed.** This release's `vouch` refused the copy of a log that 0.2.0 had written. With `--accept-loss` it passed, but 0.2.0 then set the files aside, and the group sold nothing.

**Cause.** There were two. Such a log has no end block, and its mark had stayed on the old host. And `vouch`, like a first start, rewrote the identity with a byte for the group's size. 0.3.0 skips that byte, but 0.2.0 takes it for damage.

**Fix.** `vacate` adds the end block if the log reaches its mark, and the runbook now copies after `vacate`. The byte is written only if there is a size to record. The cost is that `vacate` reads the log.

**Test.** `scenarios.previous_moves.its_log_is_taken_without_a_loss_if_it_was_copied_after_vacate`, `storage.Vouch.TakesALogOfAnEarlierReleaseThatWasCopiedAfterVacate` and `LeavesTheIdentityOfAnEarlierReleaseAsItWas`.
