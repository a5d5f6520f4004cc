# A TLS key that all users could read was accepted

An outside tester (a model) noted that the manual's rule for keys did not cover it.

**Cause.** OpenSSL read the file, and so it bypassed the check.

**Fix.** The same check applies. A gateway with such a key no longer starts until the key's mode is changed.

**Test.** `test_a_tls_key_that_all_can_read_is_refused` in tests/frontends/gateway/guards_test.py.
