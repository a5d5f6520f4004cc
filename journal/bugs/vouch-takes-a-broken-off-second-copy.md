# `vouch` takes a second copy that broke off early

A developer (a model) found this by reading, while adding [the end block](../end-block.md).

**How it showed.** A directory was copied, and copied again over the first copy after a sale. The second copy ended before it reached the log. `vouch` took the result, which lacks the sale.

**Cause.** What is left is the first copy's whole log, with its own end block.

**Fix.** None: this is open. A copy that breaks off before its first byte leaves no trace, so no check of the files alone can cover every case. Copy into an empty folder, and check that the copy succeeded.

**Test.** `scenarios.blind_guards.vouch_refuses_a_second_copy_that_broke_off_before_the_log`, which is expected to fail.
