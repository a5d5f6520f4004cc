# Another file passed as a retry

An outside tester (a model) found it while trying the fixes for 0.4.0.

**How it showed.** A creation with `Price (USD)` after the same with `Price (EUR)` was called done, and the event stayed in euros. So was an addition that differed only in its `run` cells, under the same key.

**Cause.** Two requests were one if they had the same source, or if 0.3.0 read them alike. The second rule serves retries across the upgrade, and 0.3.0 kept no currency. After `id_reused`, the gateway also sent 0.3.0's reading with no origin, which nothing could tell from a retry by 0.3.0.

**Fix.** An origin records whether 0.3.0 reads its file otherwise. If so, that reading stands in only against a request that has no file. After the switch every try keeps its origin, and the replica leaves it out itself when it compares with a key from before. A repeated creation also compares currencies, and gets `event_exists`.

Letting the sources alone decide would have been simpler, but a file that is saved again with other line ends has always been a retry. That now holds for an addition only if both releases read the file alike. A third digest would have left 21 bits for each.

**Tests.** `scenarios.imports.a_file_in_another_currency_is_no_retry` and `a_file_with_other_runs_is_no_retry`.
