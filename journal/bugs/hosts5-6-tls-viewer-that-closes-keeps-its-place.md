# A TLS viewer that sent close_notify kept its place

`hosts5-6-tls-viewer-that-closes-keeps-its-place`. An outside tester (a model) found it on real processes.

**How it showed.** At the limit of connections, others got 429 for up to 5 s after all viewers had closed.

**Cause.** A stream with nothing to write watched only for the end of TCP, and read nothing.

**Fix.** It reads, and answers either kind of end with its own close_notify.

**Tests.** `test_a_tls_viewer_that_says_close_notify_is_let_go` in `guards_test.py`.
