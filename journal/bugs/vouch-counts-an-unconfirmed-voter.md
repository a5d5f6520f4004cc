# `vouch` counted a replica whose admission was never committed

An outside tester (a model) found it by reading, when it reviewed [a failed seed](../changed-tests.md#the-simulated-operator).

**How it would show.** Two disks are lost, and the other three machines reboot. The operator vouches for them in turn, and the third is refused, since the first two and one new disk "can elect a leader". They cannot.

**Cause.** The command believed each replica's own list of members.

**Fix.** A status now gives the last term of its log. If four election timeouts have brought no leader, the command refuses only if some candidate would get a majority of the votes that it counts.

**A wrong first fix** asked for a majority that all count each other. An election needs only the candidate's count, so with syncs of 1.4 s [the last check](../independent-check-20.md) had a needless vouch accepted.

**Test.** `server.Vouch.CountsTheVotersOfTheBestLog`, and that check's `vouch_stuck` and `vouch_needless` on real processes.

## Replicas of 0.2.0

They report no last term, and the fix took that for term 0. So a candidate of 0.2.0 seemed to lose the vote of an upgraded replica with a worse log, or of any with a longer log from an earlier term.
While members were disputed, the command could then accept a needless vouch. No release had that.

A log cannot end in a later term than its replica is in. The command now gives such a candidate that term, and such a voter term 0, so any doubt ends in a refusal.
The price is that a group which is stuck as above may still be refused while replicas run 0.2.0, as 0.2.0's own command refuses it. Upgrading those replicas ends the doubt.

`Vouch.SeesAnElectionWhicheverReplicasReportNoLastTerm` and `Vouch.TakesALogWithNoLastTerm...` failed before. This was not staged on real processes.

## A voter on probation is rightly counted

Every replica is on probation from its start until it has caught up with a leader, and it votes meanwhile. To leave such voters out would accept a vouch beside three that are electing a leader.
What matters is whether probation withholds the vote, and the command already leaves out a replica that reports a peer as `awaited`. The replica to be vouched for is stopped, so there is always an absent peer to name.

| The voter | Counted | Why that is right |
|---|---|---|
| Has no proof, and lacks witnesses, their later term or their record of its stay | No | It cannot vote |
| Has no proof, and reaches no log that it may vote for | No | The same |
| Has no proof, and has or reaches such a log | Yes | It votes for that log, or copies it and stands |
| Has a proof, and has yet to hear two others about its stay | Yes | The other two of the majority are enough |
| Started under two election timeouts ago | Yes | [The command watches for four](vouch-just-after-a-start.md), and can be repeated |

`protocol.Unproven.AwaitsAStoppedPeerUntilItCanVoteWithoutIt` follows a replica through the first three rows, without stays, and passed with no change to the product. The rest is by reading.

A status does not show all that can hinder an election, and then the command refuses, since the others "might elect one". A hung disk is such a case.
By reading, so is a new disk that is admitted and pledges before its probation ends, and then loses two peers before its stay is recorded. A restart ends that wait.
