# A restored leader forgot its hand-over, and voted twice

`record7-1-restored-leader-forgets-its-hand-over`. An outside tester (a model) found it on real processes.

**How it showed.** A leader handed over, voted for its heir, and was restored from a snapshot before any other replica had heard of the new term. It then voted
for another candidate in that term. With two late datagrams the term got two leaders, and all five stopped. In a group of seven, a restored follower helped the
old leader to confirm a purchase, and the heir was elected without it.

**Cause.** A replica without a proof asks its witnesses whom they allowed to stand. An heir asks nobody, so only its leader knows of it, and the argument had
taken the leader to be a witness.

**Fix.** A testimony has its sender's vote. Some witness has voted for the term's leader. If that leader is no witness, any other unheard peer may be its heir,
and the next term counts as spent. Taking the next term for spent whenever a peer is unheard would be simpler, but would cost an election at every reboot beside
a replica that is away. This costs one only if the leader is unheard too, and in a group of five that leader is the rebooted replica itself.

**Tests.** `sim.Seeds/LateVotes.AreNotGivenTwiceByALeaderThatHandedOver`, `protocol.Unproven.DoesNotVoteInTheTermOfItsOwnUnheardHeir` and
`protocol.Witnesses.DoubtTheNextTerm`.
