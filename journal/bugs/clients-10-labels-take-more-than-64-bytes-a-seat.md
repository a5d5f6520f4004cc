# The gateway's labels took more than 64 bytes a seat

An outside tester (a model) found it: clients-10-labels-take-more-than-64-bytes-a-seat.

**How it showed.** 32 events of 250,000 single seats took 1,683 MiB, where the manual allows 1,288.

**Cause.** The cache counted seats, and not rows, past prices or the manifest's JSON. Its lists also had spare capacity.

**Fix.** The lists are cut to size, and each event's bytes are counted. What events take beyond 64 bytes a seat shares 96 MiB, and past that the oldest of those goes.
A compact form of the labels would be better, but `SeatIndex::manifest()` gives users the plain one.

**Cost.** A gateway that sells more than about 700,000 seats in runs of one, or several million in runs of five, reads some manifests again.

**Test.** `EventCache.VenuesOfSingleSeatsTakeOnlySoMuchMoreThanOthers`.
