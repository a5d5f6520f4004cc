# A thin client's calls waited for seconds after an outage

`record11-1-calls-stay-stuck-after-an-outage-with-relays`. An outside tester (a model) found it on real processes. The simulator then showed it on 3 seeds of
160.

**How it showed.** After a flurry of kills and cuts with 1% loss, a few calls waited up to 9 s once the group was ready, while it answered others.

**Cause.** A relay that answers a probe is taken to hold the bodies, and is asked again only after half of their age. A restarted relay answers that it lacks
each. If one such answer was lost, that body waited for half the outage more.

**Fix.** That back-off is at most 400 ms. The group's own gap between probes, which grows with the number of clients, still applies.

**Tests.** `sim.Seeds/RelayOutage.LeavesNoCallWaiting`, which now passes on 400 seeds of 400.
