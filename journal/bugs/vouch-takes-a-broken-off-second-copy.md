# `vouch` took a second copy that broke off early

A developer (a model) found this by reading, while adding [the end block](../end-block.md).

**How it showed.** A directory was copied, and copied again over the first copy after a sale. The second copy ended before it reached the log. `vouch` took the result, which lacks the sale.

**Cause.** What is left is the first copy's whole log, with its own end block. None of the files that had been copied again said that the log had grown.

**Fix.** The writer puts the last frame's number into `log-end` after each sync, and `vouch` needs `--accept-loss` for a log that ends before it. The file is never synced, so after a power cut it may be behind, but never ahead.
To write it only at a start and a stop was rejected, since the first copy is often made of a running replica, which may then be killed. The cost is one write to the page cache for each sync.

**What no check of files can see.** If the second copy broke off before any file that has changed, the result is the first copy, bit for bit. Without `--vacated` that loses nothing while most of the others have their disks,
since a moved replica [hears witnesses](original-runs-after-the-vouch.md).
With `--vacated` it hears none, so it and a peer that is behind can sell on without a confirmed sale. That is still open. Copy into an empty folder, where a copy that breaks off lacks files.
`scenarios.blind_guards.a_vacated_second_copy_that_broke_off_at_once_loses_no_sale` shows the loss, and is expected to fail.

**Test.** `scenarios.blind_guards.vouch_refuses_a_second_copy_that_broke_off_before_the_log`.
