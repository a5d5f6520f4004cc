# One way to recover a group

`vacate` and `vouch` guessed which copy of a replica's files was the replica, and [sold seats twice](bugs/call-off-lets-two-groups-sell-one-event.md). A lost majority meant restoring every group.
Now `tessera recover` fences the old replicas and founds the group's next **generation**. [The protocol](../docs/protocol.md#recovery) has the steps. This page has the argument, and how the design changed.
Figures are for five places: three means a quorum, and four one more. In a group of one or three, all must be fenced.

## Invariants

1. Copied files never vote, and never count as a fence.
2. A fenced incarnation never again votes, acknowledges or testifies.
3. With enough fences, the next generation has every confirmed request, and earlier ones confirm nothing more.
4. After a loss, a group sells only once it has [settled](settlement.md).
5. A client never returns to a lower generation.

## Why four fences are enough

A fence counts if its directory has its own mark, its log reaches that mark, its incarnation votes in the best log's members, and no answer shows a later stay or receipt of it.

**Without rollbacks.** Three fences are three votes for the best log, in a term higher than any other. Raft's elected leader has every entry that any lower term commits, whenever it does so.
So the best log has all that was confirmed, and nothing beyond it can commit. Its uncommitted tail had unknown outcomes, so it may take effect.
The best log need not be a counted one. Any log that the group ever wrote will do, even a copy, if four of its own voters have no better.

**With a rollback before the fence.** One machine may have gone back, and nothing shows which. Of four fences three are honest, and the argument holds for those.
Three would fail: C, D and E confirm a sale, C is rolled back, and A, B and C are fenced.

**With a rollback after it.** That machine and the one that was never fenced are two, and no quorum. A rollback of the data alone, or of the mark alone, leaves the other copy of the fence.

**During a change of members.** Votes are counted by the candidate's own members, so the same argument applies. A vacant place counts for nothing, since the missing machines may have filled it. [Below](#a-second-command-that-came-too-soon) is one exception.

**Cut short.** The earlier try has left a charter on its holders. Its generation may have been founded, so the repeat needs four of that charter's places too.
A place counts there if it is vacant, or if its directory is now fenced without having founded. A generation with at most two founders has never elected anyone, so no vacancy was filled.
If a founder does answer, its log is the best, and the same count applies to its members.

**Two operators.** Their counted sets share an honest holder. If the higher charter came first there, the lower is refused, and its operator stops.
Otherwise the higher operator learns the lower charter, as after a try that was cut short. So the generations that sell form one chain.

**Founding once.** `Found` names a number that the holder drew when it read its files. So a machine that is rolled back to its fence cannot found again, having forgotten its votes.
One that comes back in the middle of founding finishes, but starts without a proof.

## What the review of holes changed

A second reader (a model) found 14 holes in the first design, which is in commit 39c81843. Holes 1, 4 to 8, 10 and 14 were in [the settlement](settlement.md), and 9 in [`replace`](replace.md).

| Hole | Repair |
|---|---|
| 2. A lossy recovery fences only A. Later B to E boot, and an operator with an old file recovers from them "without loss" | The survey asks the other groups. If nobody can say, the two generations stop each other when they meet: each lists those that it continues, and the earlier one fences a later one that omits it |
| 3. Originals that 0.4.0 left behind still have their marks, and a clone counts twice | Places are counted, not machines. A later stay in any answer disqualifies a fence |
| 11. A late `PutFence` fences its own founder | A charter must exceed the holder's generation |
| 12. After two fences the repeat finds a leader, and stops with three voters | It stops early only if nobody has a pending charter. A fenced holder joins a later generation that has a leader and names its address. The last step checks every place |
| 13. A power cut between setting the files aside and writing the identity loses a lossless group its count | The identity comes first, and is the one rename. The next start finishes the rest |

## What building it changed

- **Always four.** The design also took three fences with proofs, for which the proof had to follow the fence. Now two dead machines cost the flag.
- **A founder's incarnation is derived,** from the generation, the name and the directory's present incarnation. The design had each holder draw one, and record those that it had been given.
  A newcomer that restarted before any charter reached it then could not show that it had never founded, and the repeat needed the flag. Now the directory itself shows it.
- **All fetch before any founds.** So the builder can be a founder, and the window in which only some have founded is one round of datagrams.
- **The generation is sealed behind the message,** and the key depends only on whether there is one. In the key alone, a receiver could not tell an earlier generation from noise, and so could not answer it.
  In the header, 0.4.0 could not open the datagram to say that the versions differ. All generations share their secrets, so a key of their own would protect nothing more.
- **A fenced holder never rejoins its old generation,** as the repair of hole 12 proposed. In every recovery the first to be fenced would have seen a leader, and set aside the files that the build needs.
- **A recovery without loss is only an election,** so the service is not told of it.
- **A doubt is stored with the fence.** Fencing pledges format 6, which hides the signs of a move under 0.4.0.

## What the simulator found

It runs the real `Recoverer`, `Holder`, `HeldDirectory` and replicas. Its books check that each state built without a loss has all that earlier generations ever confirm, before or after.

- The first 200 seeds showed that the command skipped a move if the operator had already written the new names into the cluster file. It took the file's word for where the group was.
- Founders whose own cluster files came from an earlier, refused command looked for their peers at names that the group never had. The founding members now list those names as left.
- With two cluster files in use, three ready replicas agreed with the operator, and the command skipped a group that was split over its addresses. Now all ready ones must agree.
- A machine that was fenced for one generation, and was down while the next was founded, never joined, since it asked only the names that it knew. A holder now also hears who calls it.

None of these lost a sale. With all of them mended, 5,600 seeds pass, with 1.8 million sales. The other 14,400 of the intended 20,000 were not run.
A command is cut short in 1,472 of them, a second operator begins within a recovery in 317, and power fails within a change of files in 246. No seed makes two unrelated generations meet, so only a script covers that.
In 4 seeds the last recovery asked for `--accept-loss` though no disk was lost or rolled back. Those were not traced.

| Planted bug | Seeds of the first 150 that lost a sale |
|---|---|
| Machines that leave the group are surveyed, but not fenced | 23 |
| A start forgets the fence | 12 |
| Three fences are enough | 22 |
| Earlier charters are ignored | 0 at first |

The last needs an old cluster file and a partition from the new machines, which chance seldom brought together. The seeds now have that as a step, and the test of each bug fails unless a seed notices it.

## What the command told an operator

An outside tester (a model) followed the runbooks, and was misled in these ways.

| Find | Cause | Repair |
|---|---|---|
| After a lossy run was cut short, the repeat named no lost event, or said "Nothing was lost" | It reported what this run had seen | Every run prints the group's own record of its last loss |
| With no addresses and an old cluster file, it moved a healthy group back to replaced machines | The file's names were taken for the operator's wish | It refuses names that the best log's members have left, unless they are given |
| 60 s of silence in 6 of 15 recoveries with random restarts | It waited for founders that had restarted, and so could never found | It starts again once the answers show that |
| A lender listened at its predecessor's address | `--lend` had no `--name` | It has, and prints its address |

## A second command that came too soon

The same tester founded a generation on three machines, with two vacancies, and started a second command meanwhile. That one waited 2 s for a silent name, judged by the answers from before, and fenced a generation that sold.
No sale was lost, but only `--accept-loss` brought the group back. There were three causes.

| Cause | Repair |
|---|---|
| The survey was stale | After waiting for silent names it asks the others again. That only narrows the race, so the next two make losing it harmless |
| Each vacancy was a missing fence, so three founders could never be enough | While the best log has the founding members, all vacancies are one missing fence |
| The second charter named founders by incarnations that had since founded the first. Nobody could show that they had never founded the second too | A founder's incarnation is now the earlier one XOR a hash of generation and name, so the count can undo one founding |

**Why one.** Until a change of members commits, every log has the founders and at most one newcomer. So each quorum has two of the three founders, and one of those is honest.
It would have a committed change, and so would the best log. That has none, so none has committed, and no second place was filled. The same quorums put every sale in the best log, and two honest fences end them.

**Not if the members have changed.** Two emptied places have former voters, which may still run on an older log and make a quorum with a machine that was rolled back. Probation may rule that out, but nobody has shown it, so each stays a gap.
**Nor in a group of three,** where one founder and a newcomer are a quorum. There the race is still known issue 111. In both cases the refusal now says that only a leader can fill a place.

3,000 of the usual seeds pass, but they seldom leave two places vacant. So the seeds were changed for one run, to found on three, cut a founder off just as the first newcomer gets its vote, and roll another back.
1,500 of those pass, and 672 use the new count. Counting no vacancy at all lost a sale in 5 of the first 124. Two blunter versions never noticed that bug: they cut too late, or a peer's receipt exposed the rollback.

Rejected: a fence that a replica refuses if the survey has missed its generation. The lenders would still take the stale charter, and the next command would have to count it.

## A minute for 1 GB

One group with the default log took purchases of 16 KB until its state had 1 GB. Three replicas were then killed, and started on empty directories. The times run from the command to the first sale.
All five shared one disk and a machine of 32 cores with other work, and the build was `-O1`. Each is a single run, so they are upper bounds and no comparison.

| Version | Load average | Fence | Build | Copy to four | Start | In all |
|---|---|---|---|---|---|---|
| The holder's thread reads the disk for all copies | 60 | 1.5 s | 6.4 s | 42.9 s | 8.0 s | 58.8 s |
| Four streams for each copy | 90 to 130 | 1.2 s | 5.0 s | Failed, or under half in 60 s | | |
| One reading thread for each copy | 125 | 1.5 s | 4.5 s | 23.6 s | 8.3 s | 37.9 s |

The first guess was that one stream waits too much for round trips, and the second that repeated requests swamped the holder. Both were wrong: the holder's thread was waiting for the disk.
An export reads a MiB ahead into one buffer, so four streams in different files made it read a MiB for each 60 KiB. Most of the start is laying out a new log.

## Rejected

- **A fence with one successor for good.** Split fences, or a dead successor, block the group.
- **A new identity without fences.** An old majority still sells.
- **A lease from group 0.** Every sale would depend on it.
- **A call-off.** It is what sold an event twice. To go back, recover again.

## Still open

- **`--accept-loss` has a price.** Unfenced hosts can sell to clients that have heard nothing new. So can two generations that know nothing of each other, until they meet.
- **The flag is asked for without need** if disks were carried to other hosts, if the newcomers of an earlier try have died, or if a replica lost power between telling a stay and syncing it.
- **A holder whose state is damaged offers none of its log** (`HeldDirectory::read_logs`), although another's sound state could join it. Such a recovery loses more than it must.
- **The time after which sales may be lost is not in the state.** The refusal and the run that accepts the loss print it. A later run has only the generation and the events.
- **What nobody who answers remembers** was known issue 87. [Witnesses](witnesses.md) has what became of it.
- **A backup cannot be lent.** A group with no files left needs a restore of the whole cluster.
- **The simulator's books are of one group.** Moving events are in the seeds of the settlement, which cut a log short without this command.

## Details that the manual leaves out

As they stood at 66795804.

- *Recover a group.* Name machines that the cluster file lacks with `--old`. Without a list, it refuses a file that has missed a move.
- *Recover a group.* If it is cut short, repeat it: fenced replicas wait for that. Every run prints the report of the group's last loss. To
  go back to the old machines, replace or recover again.
- *Recover a group.* Nothing is lost if it can fence four replicas of five, or all of a smaller group, each on its own disk and with its own
  mark. Copies, hard-linked files and set-aside files supply a log, but do not count.
- *Recovery.* A generation's number is the clock's seconds, or more, and then 32 random bits. It is 0 before any recovery.
- *Recovery.* A fence **counts** if its incarnation votes in the best log's members, has its own mark, with no hard link, and all that the
  mark covers, and no answer shows a later stay or receipt of it.
- *Recovery.* Every charter after the best log's generation needs as many. There a place counts if it is vacant, or if its directory is
  fenced without having founded that generation. A founder's incarnation is a hash of the generation, its name and its directory's earlier
  incarnation, so the directory itself shows that.
- *Recovery.* With fewer fences the new state is unsettled, and the term leaps. An earlier generation may then sell on where nobody has
  heard of the new one. A replica that hears of a later generation fences itself. Once that has a leader, the holder joins it if it has no
  log, or if the members name its address. Each generation lists those that it continues. A holder whose own is not among them, and was not
  given up as lost, fences the later one too, and an operator chooses with `--from`.
- *Generations.* Once a group has been recovered, its messages carry their sender's generation, unless their first byte is 128 or more. A
  receiver takes only those of its own. A replica answers an earlier one with an empty message. A caller adopts any later one that a replica
  shows, and never goes back. A replica fences itself for a later one, but only under the replica key.
- *The proof.* In a generation other than 0, the proof counts only if it is also linked as `NAME.GENERATION.proof`.
- *A replica's files (path; holds).* `DATA/founding/`: The next generation's state. A new `identity` makes it the replica's, and the next
  start finishes the change if need be.
- *What happens at a start (the replica finds; it).* Files that an earlier release left in the middle of a move, which `recover` reads: The
  same.
- *Stays.* The top 20 bits of a stay's number are its **line**, which earlier releases raised when they moved a replica by a copy
  (`compat/wire/lines.h`). A replica that hears of a later line of its own rejoins, and nobody counts an answer or a testimony from an
  earlier line.
