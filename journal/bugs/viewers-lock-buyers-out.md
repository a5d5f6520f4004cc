# Viewers locked buyers out of a gateway

An outside tester (a model) found it in 0.3.0. Its script was `stress-known-H1`.

**How it showed.** With 10,000 streams open, every buyer on a new connection got 429 for as long as they stayed.

**Cause.** All connections that had shown a token shared one count, and none gave way.

**Fix.** Connections have ranks: stranger, viewer, reader and writer. At the limit the oldest of the lowest rank is closed for one of a higher rank. Whatever a viewer or a reader asked is safe to ask again.
A fixed share for streams was rejected: readers who poll or stall would still have kept buyers out.

**Test.** `scenarios.crowds.viewers_and_readers_make_way_for_buyers`.
