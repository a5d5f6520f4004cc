# `vouch` took a log that ends in zeros

An outside tester (a model) found it. Its script is `disk-5`.

**How it showed.** A copy had its full size, but zeros in place of the last sale. The seat sold twice.

**Cause.** Zeros passed for unused space.

**Fix.** [The end block](../end-block.md) replaces that guess. The options and the cost are there.

**Test.** `scenarios.short_copies.a_log_that_ends_in_zeros_or_in_filler_is_refused`.
