# A leader's planned restart stalled a snapshot for 8 s

An outside tester (a model) found it in 0.3.0. Its script was `core-1`.

**How it showed.** A follower fetched a snapshot from the leader, which got SIGTERM. The follower then fetched nothing for half the time that the snapshot had taken. Its own metric said 0.4 s, and the tests trusted that.

**Cause.** The follower gave up a silent source only if the term had changed since the last chunk. A leader that stops hands over first, so its last chunks came in the new term. The metric started again with each new slot and counted nothing while none was open, so it could hardly pass a slot's timeout.

**Fix.** A source that has led during the fetch gets 1 s from its last chunk. So does any source after a change of term, even if it is heard: a quickly restarted one may lag for long. The metric now runs from piece to piece, whenever an up-to-date peer is in reach. Rejected: no patience for any source, since a follower's restart would then throw away an hour's snapshot. The cost is that a snapshot from a leader starts again if that leader pauses for over a second. The script now sees 0.9 s.

**Test.** `Transfers.ALeaderThatHandsOverAndStopsStallsNoSnapshot` times the pieces on the simulated network. `Transfers.TheWaitForASnapshotsSourceCountsAsAStall` holds the metric against that time.
