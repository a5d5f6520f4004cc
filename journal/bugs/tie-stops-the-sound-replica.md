# One damaged replica stopped the sound ones in turn

**How it showed.** An outside tester (a model) flipped a bit in a leader's memory while one follower of two was down. Both sound replicas stopped for good, and the damaged one did not (script `reload-1`).

**Cause.** Whichever compared first stopped at a tie, and fell silent before it had sent its own sample. Peers that had never been compared also counted as agreeing.

**Fix.** Two that differ each publish their sample, and the others back the one that they share. A replica answers only while its side is the larger, and stops for good only before a majority of the group. In doubt it takes no checkpoint, so a restart can still heal it.
To stop applying at a tie was rejected, since no third replica could then catch up and judge. The cost is four bytes in a status, and a round trip of silence on sound replicas when a peer differs.

**Still open.** A damaged replica can answer wrongly before the first comparison. No rule within the replicas can prevent that. One machine makes each answer, and its memory may fail between any check and the seal.

| Option | Verdict |
|---|---|
| Answer only once a peer's sample for that entry agrees | No. Every answer would wait for a second apply and one more trip. It would still miss reads, which run on one replica and leave no sample, and the answer's own bytes |
| Have two replicas answer, and the client compare | Sound, but another protocol. It doubles the reads and the answers, and the client's own memory is as exposed |

**Test.** `sim.Seeds/Histories.ATieOfStatesAnswersNothingAndBlamesNobody` and `protocol.AgreementTest`. `AFaultInMemoryStillGivesOneWrongAnswer` asserts what is open.
