# `vouch` sometimes refused a replica of the history that was to stand

CI found it. The [note of a lack](vouch-forgets-that-files-were-short.md) caused it, and no release had it.

**How it showed.** After two histories had met, step 2 of "Replicas that differ" was refused for the replica that had been rolled back: "a peer remembered that it had acknowledged more". On busy cores that took 3 runs of 26.

**Cause.** A peer of the other history sends that replica its receipt and the split at nearly the same time. If the receipt came first, the replica noted a lack, and `vouch` then wanted `--accept-loss`.
So the runbook worked or not by the order of two datagrams.

**Fix.** A replica that stops because two histories have met drops that note. A peer keeps a receipt only for an entry in its own log. If the operator vouches for that peer, the entry stands, and if not, the runbook gives that log up on purpose.
Whatever shows the files themselves to be short, such as the mark or a missing end block, is still refused. A replica that stops because its state differs keeps the note.

**Rejected.** Adding `--accept-loss` to the runbook would also accept a broken-off copy.

**Test.** `Rollbacks.ThatTheOtherHistoryRemembersLeaveTheChoiceToTheOperator` puts the note there first, since no fault can force that order. `WithNoWitnessStopTheGroupLoudlyUntilTheOperatorHasChosen` is the test that showed it.
