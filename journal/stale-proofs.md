# A proof that stayed behind

**Problem.** A [proof](proof-in-memory.md) says that a disk is the newest that *this machine* has seen. C's volume is snapshotted on one host, runs on a second,
and sells there with D and E. It is rolled back and returns to the first host, whose memory still matches it. A, B and C then sell the same seats again.
Receipts expose C only if A or B saw it acknowledge something on the second host. Containers make this an ordinary sequence, once the proof lies in the host's memory.

**The rule.** A *stay* is a replica's time on one machine. It begins with a start that has no proof, and lasts through every restart that has one. Stays are ordered, and each replica keeps the latest
that it knows of each incarnation in its vote record. Of n replicas, a quorum is q.

1. A replica that begins a stay neither votes nor acknowledges until n − q + 1 other voters have synced that stay as its latest.
2. A replica that starts with a proof does neither until q − 1 other voters have told this run of no later stay.
3. A replica that hears of a later stay of its own loses its proof, and begins a stay after that one.

## The argument

This was written before the code.

**A stale proof never counts.** Let the proof be of stay s, and let a later stay t have voted or acknowledged. By rule 1, n − q + 1 of the n − 1 others had synced t by then. The old copy starts after that, and by rule 2
hears q − 1 of them, in answers that name its run. Together that is n, so one replica is in both sets, and it names t or a later stay. By rule 3 the copy has no proof before it has said anything.
It is then a rolled-back disk like any other, and the argument for those applies unchanged. If t never voted or acknowledged, the copy has forgotten nothing.

**Later means greater.** Two sets of n − q + 1 others meet too. So if s was ever recorded as rule 1 asks, t cannot be unless it is greater: the common witness would answer with s, and rule 3 would replace t.
A rollback may make t take the very number that s had, so the run's random ID breaks ties. A stay's number is at least its machine's clock. Safety does not rest on that. It only keeps
a start that was cut short, and that one absent peer recorded, from outranking the starts after it.

**Witnesses that forget.** Every question and answer carries all the stays that its sender knows. A witness that is rolled back begins a stay itself, and so hears n − q + 1 others, of whom only q − 2 can lack t.
A new incarnation hears as many before it acknowledges anything, and so before it can be admitted. This fails only if the witness loses its disk while t is still being recorded, or answers the old copy before it has caught up itself. Both are two faults at once.

**Members.** Voters are those of the best log among the asker's and the answers that it counts. With the asker they are a quorum of those members. So any later change of members needed C's word in a stay that was recorded first.
To leave an answer out is as safe as to miss it, so any answer's log may serve as the best.

**Any two others still suffice.** Rule 2 asks for no more replicas than a quorum does, and for no sync. But three replicas work as long as the leader hears both followers, even if those cannot hear each other.
So a peer passes on a question that is repeated, and passes the answer back.

## Options

| Option | Verdict |
|---|---|
| Every count of votes and acknowledgements checks the stays, as first sketched | No. The counter may not be a witness, so every message must carry all the stays: up to 200 bytes more in a status that has to fit 1,200. With one number for each place instead, a replaced machine and its successor would outbid each other for ever |
| An entry in the log for each stay | No. After a reboot of all there is no leader to order it, and the votes that elect one are what it should guard |
| **The holder of a proof asks, once** | Chosen. It adds nothing to the path of a sale, and one round trip to a start |

## What it leaves

- **`vouch` waits for nobody.** The replica begins a stay, and each peer records it when they meet, but none has to. So a move by `vouch` begins with `tessera vacate` on the old machine, which deletes the proof there.
  `vouch` cannot insist on that, since the old machine may be gone. A vouch that its replica has not yet used up also overrules any stay, as it overrules receipts.
- **Two copies that run at once.** The first has asked already. It loses its proof when a peer that starts tells it of the second.
- **A move before the switch to format 4** began no stay, since the peers might not have known the question. A snapshot from before the switch does ask, before it acknowledges or votes for a log from after it.
- **A witness whose disk hangs** cannot record a stay. It used to count towards acknowledging, though not towards voting.

## What it costs

All five reboot and four start. This is the time to the first answer in the simulator, as the median and the worst of 40 seeds.

| Each sync | Without stays | With them | And without the wait below |
|---|---|---|---|
| 1 ms | 0.24 s, 0.41 s | 0.27 s, 0.37 s | The same |
| 150 ms | 1.47 s, 1.53 s | 1.64 s, 1.83 s | 1.08 s, 1.33 s |
| 300 ms | 2.77 s, 2.83 s | 2.91 s, and 3 seeds got no answer in time | 2.14 s, 2.42 s |

We had expected the stay to share the sync of the new term. But the term queues behind the replica's own record of its stay. The trace also showed a second in which nothing happened:
after it syncs a term, a replica waits for the other disks to finish that term's election. A term that began for want of a proof has none, so that wait is gone.

## Receipts hid the bug from our first tests

With the bug planted, 400 seeds with changes of host passed. Under load, A and B always saw C acknowledge something on the second host. Now they miss its statuses there, and 3 seeds of 300 caught it.
Our first test on real processes lost no sale on 620845a for the same reason: it waited with `tessera status`, which adds an entry. With `/readyz` instead, 620845a gives the seat to a second buyer.
