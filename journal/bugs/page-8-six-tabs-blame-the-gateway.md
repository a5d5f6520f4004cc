# With six tabs open, nothing sold

An outside tester (a model) found it at d131133. Its folder is `page-8-six-tabs-blame-the-gateway`.

**How it showed.** Every request waited for 8 s, and the page said that a healthy gateway had
stopped answering.

**Cause.** Each tab kept a stream open, and a browser opens six connections to a host.

**Fix.** The page asks for pages of changes five times a second, and a hidden tab reads nothing.
Tabs no longer share the gateway's reads of the feed.

**Test.** In `tests/frontends/gateway/page_events_test.py`: `test_many_windows_sell`.
