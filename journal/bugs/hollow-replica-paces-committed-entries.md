# A hollow replica that the group needed paused for entries that were committed already

**How it showed.** `sim.Seeds/Hollow.OneThatStaysSoThroughTwoOutages` failed after a change that had nothing to do with it. A sweep then showed that 21 seeds of
100 had failed before too: no answer came for over 3 s.

**Cause.** A catch-up ends a few dozen entries short of its goal, and the leader sends the rest. Only fetched entries were exempt from [the pacing of
memory](../hollow-memory.md), so each of those cost a pause, though another replica had paced it before.

**Fix.** No committed entry costs a pause, however it arrives.

**Tests.** That script, unchanged. It passes on 100 seeds of 100.
