# One rule for a disk that may be old

**Problem.** [Probation](probation.md) believed a restarted replica once a timer had run out, or once it had forgotten what it had learnt. Outside testers (models)
found seven ways in which one rolled-back machine then lost a sale. Each had a patch of its own, but the first has none while any three of five must suffice.

**The rule.** A replica that cannot prove its disk to be its newest counts in no majority until it has heard a majority of the others. Until it has caught up, it
supports only a log as good as those of some such majority. No timeout ends the wait.

## The proof

| Option | Verdict |
|---|---|
| None: every start waits for three | No. Any crash with two others away would stop the group |
| The boot's ID, on the disk | No. A volume can be rolled back under a machine that stays up |
| A frame number in memory | No. After two restores, a longer log can be the wrong one |
| **A checksum of the mark, in `/dev/shm`** | Chosen. It is written before and after each write of the mark, so a kill anywhere leaves a proof, and a disk that is one write old has none |
| `/run`, `XDG_RUNTIME_DIR` or a flag | No. A run that kept its record elsewhere would leave the old one behind, to prove an old disk. `/dev/shm` needs no root and no line in the unit |

The record says *newest* for a new incarnation, and once the replica has caught up. It says *vouched* after a `vouch`, which is thus on no disk for a snapshot to bring back.

## The argument

Let C be the one replica whose disk is old. Of n replicas, a quorum is q. C's *witnesses* are any n − q + 1 voters other than C, in answers that name C's present run. Every
quorum with C has q − 1 others, so it has a witness. Let T be the latest term in their first answers. C may have forgotten three kinds of promise.

1. **Acknowledgements.** C acknowledged only to leaders, and a leader's election has a witness in it. So they are all of terms up to T.
2. **Votes.** Nobody stands in a term without the word of a quorum or a leader in the one before. So C has voted in no term past T + 1, and in T + 1 only for a peer that
   a witness allowed to stand in T, or that T's leader chose as its heir. A witness voted for that leader, and unless the leader is a witness too,
   [any other peer may be its heir](bugs/record7-1-restored-leader-forgets-its-hand-over.md). If all of those answer from T or earlier, none is standing. Otherwise T + 1 is in doubt. A witness that has restarted in T, or got its vote in T, says that it may have allowed anyone.
3. **Terms.** A vote in T + 1 also promised to acknowledge nothing more in T.

C therefore never votes in T, nor in T + 1 if that is in doubt, and acknowledges only from that term on. It writes a vote for itself there before it gets a proof. What it
acknowledges is on its disk, and breaks no forgotten promise. That leaves its votes in later terms, which must not elect a log without an entry x that commits on C's old word.

Hearing the witnesses is not enough for that, since x may commit later: C acknowledges x to E and is rolled back, hears A, B and D without x, and D then takes it. So C votes only
once n − q + 1 others have *synced a term past T*. They acknowledge nothing more in any term up to T, and the rest, with C, are no quorum. So if x ever commits on C's old word, one of them
had it when it answered. C votes only for a log that ends no earlier than all of theirs, its *floor*. By Raft's usual induction, that log has x.

Or else C catches up with a leader of a term from T on, as that leader's log stood after C started. That log has all that C acknowledged to it, and all that can commit from earlier terms. C is then as good as if it had forgotten nothing.
Nothing that C learns is stored. It has no proof until then, so a restart asks again.

**Members** change one place at a time, and a change commits by a quorum too. So the best log among the witnesses has every committed change, and its members say who is a witness. No fewer will do if the other places
answer from new disks: [that lost a sale](bugs/history4-2-an-uncommitted-tail-hides-a-rollback-from-a-receipt.md).

| For the late word | Verdict |
|---|---|
| Witnesses say which of C's runs they know, and no count mixes runs | Runs have no order that survives a rollback, and a witness that restarts forgets. It needs a synced counter for each peer, and a check in every count |
| Wait for the leader of T | It may be dead |
| **Leave the term** | Chosen. It uses only Raft's own fence, and nothing on the path of a sale |

The old guard for forgotten votes let a candidate skip a term. That broke step 2 for the next rollback, so the term is now left by a plain step.

## What no rule can do

- **A machine restored with its memory** is, bit for bit, one that was paused. A paused C must be able to go on with A and B, or two dead replicas would stop every group. So the restored one can too.
- **Two machines at once.** C, D and E sell, C and D go back, and E is away. A to D are then exactly four replicas that rebooted before any sale. Only waiting for all five would help.
- **A copy that a move left behind.** The group is stopped, C is copied to a new machine and vouched for, and it sells with D and E. Then those three are away, and A, B and the old C start. Neither their disks
  nor their memories have changed since before the move, when they had to be able to go on. The new machine cannot reach the old one's proof.

Receipts still catch these whenever A or B remembers, and the group stops once D or E shows a committed entry that differs, or [disputes the election](bugs/known-2-a-lost-tail-was-silent.md).
Each has a test that is expected to fail: `scenarios.rollback.a_machine_restored_with_its_memory_loses_no_sale`, `sim.Seeds/Rollbacks.OfTwoMachinesAtOnceStillLoseASale` and
`scenarios.rollback.a_copy_that_a_move_left_behind_loses_no_sale`.

- **A silent loss.** If C's snapshot has all that D and E recorded of it, the five disks are those of a run in which C lost power before the last requests reached it. That group must go on
  (`sim.Seeds/Rollbacks.AreNotSuspected`), so this one does too (`WithNoWitnessStillLoseTheLastAnswerInSilence`). Only syncing the commit before each answer would tell them apart.

**Left open.** Ballots show only electors' logs. So the loss of the last requests is also silent if C forgot nothing but a vote, and its term has no second leader. The same goes if two machines went back and rebooted, and only one of them was an elector.

A copy that runs elsewhere without a `vouch`, as a cloned disk does, has heard A or B. That peer's receipts expose the old copy from the next commit on, but not if it goes away before one. To close that, each witness
would sync a record before it answers, an idle leader would append an entry for each reboot, and every count would check the record. We did not build it: it adds a sync to every reboot, and leaves the vouched move as it is. [Stays](stale-proofs.md) later closed both, without a check in any count.

## What it costs

- A rebooted replica waits for three others, so three of five no longer suffice after a reboot. `trust_unproven_disks` gives that back, with the loss.
- With no leader, a start without a proof takes a round trip and a sync more. A start with a proof no longer listens, which saves up to 1.5 election timeouts.
- One election, if a replica reboots while a second is away, and it led this term or a third has restarted in it.
- Two writes to `tmpfs` for each write of the mark.

`Starting`, the thread that sent it, and its guess at whether a start is stuck are gone, as is the second follower that copied a witness's log.

## What the simulator found

Random rollbacks used to come with a truce, in which the replica could reach everyone. Now the other faults go on. Our first version then stalled on 9 seeds of 1,500: a witness answered, was wiped, and was still
awaited for the floor. The replica now names such a place, and waits for `vouch`. Seed 14723 stalled because a replaced machine that ran on hid its successor from a replica
with old members. That replica now asks such a successor too, and nobody waits for statuses for ever before it leaves the term.
