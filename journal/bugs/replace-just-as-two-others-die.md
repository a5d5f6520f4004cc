# `replace` takes a live vote just as two others die

An outside tester (a model) found this.

**How it showed.** Two replicas of five died, and `replace` of a third began at once. Three replicas ran, yet nothing sold until the dead ones returned.

**Cause.** `Leader::may_change` counts a peer as alive for three heartbeats. The removal leaves four voters, of which two run.

**Fix.** The leader notes the request, and empties the place only once a quorum of the others has sent a status since. So `replace` never takes a vote that the group needs when it begins. It takes up to a heartbeat longer.

Two that die after that still stop the group, as any three absent replicas do. A removal that waits for the successor was rejected. The runbook starts the successor only after `replace`, and a leader streams to one machine for each place.
A place must also be emptied before it is filled, or two quorums need not meet, so a gap would remain.

**Test.** `scenarios.needed_votes.replace_keeps_a_live_vote_when_two_others_have_just_died` and `protocol.Consensus.EmptiesNoPlaceUntilAQuorumOfTheOthersHasBeenHeardAnew`.
