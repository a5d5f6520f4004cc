# `vouch` missed a lost or cut file after `log_bytes` changed

An outside tester (a model) found it. Its scripts are `votes-4` and `votes-known-L7`.

**How it showed.** A copy lacked its newest file, or the end of it, and was taken under a lower `log_bytes`. A seat sold twice.

**Cause.** `vouch` guessed the files' count and size from today's setting.

**Fix.** [The end block](../end-block.md) replaces that guess. The options and the cost are there.

**Test.** `Vouch.RefusesEveryCutOfTheNewestFileWhateverTheBudget` and `Vouch.NoticesThatTheNewestFileIsGone...`.
