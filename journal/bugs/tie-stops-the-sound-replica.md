# One damaged replica stopped the sound ones in turn

**How it showed.** An outside tester (a model) flipped a bit in a leader's memory while one follower of two was down. Both sound replicas stopped for good, and the damaged one did not (script `reload-1`).

**Cause.** Whichever compared first stopped at a tie, and fell silent before it had sent its own sample. Peers that had never been compared also counted as agreeing.

**Fix.** Two that differ each publish their sample, and the others back the one that they share. A replica answers only while its side is the larger, and stops for good only before a majority of the group. In doubt it takes no checkpoint, so a restart can still heal it.
To stop applying at a tie was rejected, since no third replica could then catch up and judge. The cost is four bytes in a status, and a round trip of silence on sound replicas when a peer differs.

**Still open.** A damaged replica can answer wrongly before the first comparison. Preventing that would make every answer wait for a second replica's apply.

**Test.** `sim.Seeds/Histories.ATieOfStatesAnswersNothingAndBlamesNobody` and `protocol.AgreementTest`. `AFaultInMemoryStillGivesOneWrongAnswer` asserts what is open.
