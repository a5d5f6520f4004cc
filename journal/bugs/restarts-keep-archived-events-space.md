# A replica that restarted often kept the space of archived events

A developer (a model) found this in a long sale with a fault every minute. Each replica's state grew by 250 to 300 MB a minute, though events were being archived. One had 3,117 MB of blob files for 826 MB of live values.

**Cause.** A rewrite began once an estimate of the dead bytes reached 60 to 100% of the live ones. That estimate began again at each start, so a replica that restarted every five minutes never got there.
The fallback was to collect garbage in ordinary compactions, but those seldom reach the oldest files.

| Option | Verdict |
|---|---|
| Keep the estimate in the checkpoint's header | No. It changes a format, and the estimate is also low for busy events |
| **Raise the estimate to RocksDB's count of garbage after each checkpoint** | Chosen, in place of the fallback. That count is in RocksDB's manifest, so it outlasts a restart |

It costs the rewrites that had been missed.

**Test.** `Space.WhatWasErasedBeforeARestartLeavesTheDiskAfterACheckpoint`.
