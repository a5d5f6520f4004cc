# Two failovers nearly took 3 s on a busy machine

Known issue 20, from the seventh independent check. **Not reproduced.**

**How it showed.** At a load average near 55, one took 2.68 s while a restarted replica hardly ran for 2.2 s. In another, of 2.88 s, two replicas woke and deposed each other twice while two caught up.
Neither broke a promise, and their logs are gone.

**Tried.** The second was staged in the simulator under 2,000 calls a second. Two replicas are down for 1 to 3 s, and start as the leader and another are paused. Those two wake up to 1.5 s later, and in half
of the runs the fifth dies then. From there each replica runs for half of the time. On 60 seeds the longest silence was 0.74 s, and only one needed a second election.

The first is a replica that got no processor, and nothing in the product can answer for it. A [slow repair](known-9-failover-behind-slow-links.md) that only busy machines showed has been mended, and may have been part of either.

**Test.** None.
