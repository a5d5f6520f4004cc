# `tessera bench` passed false answers, and failed true ones

An outside tester (a model) put a lying proxy before a gateway, in the script `guards-3`. The benchmark exited with 0 when a confirmed purchase's retry was called not done, and when `terms` or `erased` was false.

**Cause.** The record dropped each try that was called not done by a client or a gateway, as one that had never been sent. And the reader of HTTP answers skipped some fields.

**Fix.** Such tries stay in the record. One is a flaw if its ID has a result, and a try with the same content was sent before it. It is no flaw if the other try began later, since a first try speaks only for itself.
That costs about 30 bytes for each write that is shed. The reader now also checks `terms`, `erased`, `reference_base64`, and an error's `type`, `status`, `code` and `outcome`.

**False alarms.** The heir creates an event that was reserved in a group which then retired, and the checker took its stamps for the retired group's. The benchmark now notes who answered each creation.
Its test stages the creation, but not that alarm, which also needs earlier answers from the retired group. It showed another: the benchmark failed because it could not compare the replicas of a group that had retired during the run.
One false alarm remains. A group in format 3 lists no outages, so the benchmark reads them from the events' feeds at the end, and misses them if the group has switched or the event is archived by then.

**Tests.** `scenarios.bench`, `WrongHistory.NotDoneAfterAnotherTryWasSent`, and `HttpAnswers.NoFieldGoesUnread`, which spoils every field that the gateway's own code writes.
