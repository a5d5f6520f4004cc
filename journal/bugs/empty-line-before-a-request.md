# An empty line before a request got 400

An outside tester (a model) noted it. Some clients end a body with a line break.

**Cause.** Beast does not skip such lines, which RFC 9112 asks a server to do.

**Fix.** An idle connection drops them, and stays idle.

**Test.** `test_empty_lines_before_a_request_are_ignored` in tests/frontends/gateway/guards_test.py.
