# A gateway among thin clients bears the excess (open)

Found by an outside tester (a model), as finding 7 of the tenth independent check.

**How it shows.** A gateway lost up to 95% of its calls in a rush that cost thin clients 2%. In the simulator, at 120% of the capacity, it loses 35% and they lose none.

**Cause.** All clients get one window. Among thousands it is little more than one call, which a thin client seldom fills.

**Why it is open.** No fix was built, for lack of time. A window of 200 ms of the client's own answered rate, spent through a relay, is the one to try. It must not move clients that batch from multicast to the relays.

**Test.** `sim.Seeds/Overload.AGatewayAmongThinClients*` asserts that it is still there.
