# After a 504 the page retried a hold in another cluster

An outside tester (a model) found it on real processes.

**How it showed.** A hidden tab kept retrying a hold that got 504s. The gateway was restarted for another cluster with the same token, and the next try held seats there.

**Cause.** The page asked which cluster it had reached only after a write that got no answer at all.

**Fix.** It asks after every write that fails.

**Test.** `test_a_retry_waits_for_that_read_after_a_504_too` in `tests/frontends/gateway/page_events_test.py`.
