# `replace` took away a witness of a replica that was catching up

**How it showed.** An outside tester (a model) replaced the leader of three while a rebooted peer caught up. The group never had a leader again (script `core-3`).

**Cause.** The leader counted a replica that could vote but was still on probation. The change then struck one of its two witnesses.

**Fix.** A change of members counts only replicas whose probation is over. Keeping a verdict across the change was rejected, since its argument rests on the members. The cost is that `replace` waits for that catch-up.

**Test.** `protocol.Consensus.ChangesNoMemberOnTheWordOfAReplicaOnProbation`.
