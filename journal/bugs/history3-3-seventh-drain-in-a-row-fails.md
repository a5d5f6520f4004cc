# The seventh drain in a row failed

`history3-3-seventh-drain-in-a-row-fails`. An outside tester (a model) found it on real processes.

**How it showed.** On an idle cluster each drain took twice as long as the last, until the command gave up.

**Cause.** The rest between two orders for an event doubled up to 32 s, also when the last order had succeeded.

**Fix.** A drain waits only if its last order for the event has come to nothing, and then for at most 8 s.

**Tests.** `Balancing.EachOfManyDrainsInARowBeginsAtOnce`.
