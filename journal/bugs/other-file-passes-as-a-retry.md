# Another file passes as a retry

An outside tester (a model) found it while trying the fixes for 0.4.0. **It is open.**

**How it showed.** A creation with `Price (USD)` after the same with `Price (EUR)` was called done, and the event stayed in euros. So was an addition that differed only in its `run` cells, under the same key.

**Cause.** Two requests are one if they have the same source, or if 0.3.0 reads them alike. The second rule serves retries across the upgrade, and 0.3.0 kept no currency.

**Left to try.** Store whether a result has a source, and go by 0.3.0's reading only if one of the two lacks it. No fix has been built.

**Test.** `scenarios.imports.a_file_in_another_currency_is_no_retry`, which is expected to fail.
