# Viewers that had left kept buyers out

An outside tester (a model) found it, as `hosts-4-closed-viewers-keep-their-places`. After 40 short visits to a quiet
stream, a gateway with 40 places answered 429 for 10 s.

**Cause.** A stream with nothing to write ignored a hang-up, and its place was freed only when the feed let go of it.

**Fix.** A hang-up ends a stream, and a connection gives its place back as it closes. The cost: a viewer that closes
only its own side loses its stream. An ordinary request still keeps its place until it is answered, within the call's
timeout: its call is still open in the cluster, and its peer may still be listening.

**Test.** `test_viewers_that_have_left_keep_no_place` in tests/frontends/gateway/guards_test.py.
