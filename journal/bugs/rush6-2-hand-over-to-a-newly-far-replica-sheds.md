# A hand-over to a replica that had just got far shed a few calls

`rush6-2-hand-over-to-a-newly-far-replica-sheds`. An outside tester (a model) found it on real processes.

**How it showed.** The replica's paths had got 150 to 250 ms longer 3 s before. Five hand-overs of twelve shed up to 1% of the calls.
In the simulator, calls also waited up to 4 s.

**Cause.** A follower aged each grant by how much later than usual its sender's status had come. It takes 5 to 10 s to forget a path's old length, and until then
every grant of the new leader was too old on arrival. So the followers told clients that the group had no leader, and as relays they passed on only 14 KiB in each round trip.
Calls piled up in the clients, and the first short queue that the leader saw had them shed.

**Fix.** A grant is aged only by the delay that all paths into the replica share, which is the queue on its own link (`Paths::link_queue`). That is the queue that the rule was made for.
In the simulator none of 64 such hand-overs then shed a call, where 4 of 16 had.

**Tests.** `sim.Seeds/Pace.AHandOverToAReplicaThatHasJustGotFarShedsNothing`, which also holds every call to 3 s.
