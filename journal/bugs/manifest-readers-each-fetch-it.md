# After an amendment, every reader fetched the whole manifest

An outside tester (a model) found it in 0.3.0. Its script was `gateway-3`.

**How it showed.** 5,000 readers mostly timed out, and another event's holds were shed.

**Cause.** Each sent its own read with the cached revision, until the cache was renewed.

**Fix.** Readers go through the cache's own loader, which has one read under way for an event. A reader shares only a read that was sent after it came.

**Test.** `scenarios.crowds.readers_of_an_amended_manifest_share_their_reads`.
