# A replica said that it was ready before it had caught up

Known issue 26. A fault test showed it after a healed partition, and the test was changed instead of the product.

**Cause.** Ready meant within `catch_up_entries` of the commit, so a replica that had missed fewer was ready at the first heartbeat.

**Fix.** It must also have applied what the leader had committed when it came back: after a start, a cut, a pause or a catch-up.
A replica that stays in touch does not flicker. The cost is that `/readyz` turns to 200 a round trip or a sync later.

**That uncovered a catch-up that never ended.** Two `Transfers` scripts had passed on an instant of false readiness. A catch-up ends a little short of the
commit, and peers at once dropped the entries that they had kept for it. Where `retained_bytes` held less than a round trip of the load, the replica
then needed the next snapshot, again and again. Peers now keep them until it has passed their checkpoints, within the same bound of memory.
They also do so for one that has just missed the start of their log. Without that it swung in and out of catching up.

**Test.** `sim.Pace.AReplicaThatWas*` and `AReplicaThatKeepsUp`. `sim.Transfers.ASnapshotEndsThough*` now also want it to stay caught up.
