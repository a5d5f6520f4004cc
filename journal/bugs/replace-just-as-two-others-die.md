# `replace` takes a live vote just as two others die

An outside tester (a model) found this.

**How it showed.** Two replicas of five died, and `replace` of a third began at once. Three replicas ran, yet nothing sold until the dead ones returned.

**Cause.** `Leader::may_change` counts a peer as alive for three heartbeats. The removal leaves four voters, of which two run.

**Fix.** None: this is open. A fresher check would only narrow the gap, since the two may as well die just after it. It needs a removal that waits for the successor. Start the dead replicas again.

**Test.** `scenarios.needed_votes.replace_keeps_a_live_vote_when_two_others_have_just_died`, which is expected to fail. Its slow heartbeats widen the gap.
