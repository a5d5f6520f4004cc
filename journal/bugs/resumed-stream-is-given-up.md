# An EventSource that reconnected in an outage stopped for good

An outside tester (a model) found it in 0.3.0. Its script was `resumed-stream-is-given-up-in-an-outage`.

**How it showed.** Its reconnection got 504, and by its standard any status but 200 ends it.

**Cause.** The gateway answered a resumed stream like any other read.

**Fix.** With `Last-Event-ID`, a 429 or 504 becomes a stream that ends at once. Final refusals keep their status, and the metrics count the true outcome.

**Test.** `scenarios.crowds.a_stream_that_resumes_in_an_outage_is_told_to_come_back`.
