# A far follower never got ready under load

`history-known-e-a-far-follower-never-gets-ready`

**Found by:** An outside tester (a model), on real processes at d131133.

**How it showed:** A follower 240 ms away stayed "catching up" for as long as the load lasted.

**Cause:** A catch-up ended only within 64 entries, and a round trip held hundreds. Allowing for that was not enough: in
the simulator the follower then fell back every 2.5 s, because the leader sent at most 512 entries a round trip, and the
follower held at most 1,024 while it repaired one.

**Fix:** A catch-up ends within what the group commits in two round trips, and is not begun again while the leader's
entries are on their way. The stream and the window grow by what the path can hold. Only a path's least round trip
counts, so a queue widens nothing. On a short path all these limits stay as they were.

**Test:** `Transfers.CatchUpEndsThoughARoundTripHoldsHundredsOfEntries` in tests/sim/transfer_test.cpp.
