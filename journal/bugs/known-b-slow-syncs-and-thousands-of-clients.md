# With syncs of 300 ms, a few of thousands of clients wait over 3 s

Known issue b, from the tenth independent check. **Open.**

**How it shows.** With 4,000 clients, answers resume 1.8 s after the leader's kill. Of the calls of the first second, half are answered within 2.4 s and 99% within 2.9 s.
About a dozen wait longer, up to 3.5 s.

**Cause.** Not traced. The failover leaves half a second, so one more round of a log's and a mark's sync, which is 0.6 s, is enough to miss.

**Tried.** Only the measurement. The other half of the finding [is fixed](known-b-slow-group-is-refused-as-closed.md).

**Test.** `sim.KnownIssues.WithSyncsOf300Ms`, which asserts the miss.
