# A rolled-back machine whose mark is believed

The timers, `Starting` and the accepted loss below were later replaced by [a proof in memory](proof-in-memory.md).

**Problem.** C, D and E sell while A and B are down. All lose power, C is restored with its mark, and all five start. A, B and C elected one of themselves, though D and E were
reachable: replicas diverged on 36 seeds of 40, and the seats were sold twice on 18. Only a leader's memory exposed an old disk, and after a power cut nobody has any.

| Option | Verdict |
|---|---|
| A voter withholds its pre-vote for four timeouts while a live voter has a better log | No. It passed 80 runs, but loses to a witness that takes longer to read its disk, or cannot be elected |
| Wait for all five at every start | No. Any three must suffice |
| Every start is on probation: listen first, and help to elect no log worse than a reachable peer's | **Chosen.** With two peers down a start waits 1.5 timeouts. With all up it waits one round trip |

Probation alone needed three additions, each of which has a script in `tests/sim/rollback_test.cpp`.

- A witness that is reading its disk is not yet a replica, so its host says `Starting`. It stops saying so when it makes no progress, or a hung disk would hold up the group for good.
- A witness that only C can reach is never elected, and would block every election. So C copies its log.
- A leader that slept through the sale needs no vote, only acknowledgements. So a replica that listens gives none.

## Receipts

That left the case in which only A and B are reachable. But a snapshot is usually hours old, and A and B had seen C acknowledge more since. They only forgot it. Each replica now keeps, in its vote record,
the last committed entry that each peer acknowledged, and tells a peer whose log is shorter.

| Question | Chosen | Not chosen |
|---|---|---|
| What does the exposed replica do? | Listens until it hears three voters, who meet every majority that it was in | Rejoin. Five machines restored at slightly different times would then set three or four disks aside |
| How does it remember, if it restarts? | It takes no entries meanwhile, so it is told again | A flag on its disk, which needs a sync to clear before it may be called ready |
| Which acknowledgement? | Of a committed entry of the current term | Any. A tail can be truncated, and so can an earlier term's entry when a witness's log is copied |
| How is it told? | A message of its own, in answer to anything that it sends | In each status, which must fit 1,200 bytes. Or in answer to a status only, when it could fetch the entries first |
| The others are gone for good | The first start after `vouch` ignores receipts | Nothing, which would undo every vouch for an old disk |

A receipt is a fact about one incarnation's disk, so it cannot accuse a good one, and the simulator checks that on every seed. It stops nobody for good either.

## Details that the manual leaves out

As they stood at 66795804.

- *Probation.* Only voters are witnesses, including those that are waiting too. A peer with a new disk is none, since it may have been the
  only other holder of a sale. If there is no leader, the replica begins the later term itself, so it needs three witnesses whose disks
  work. If the witness with the best log is not soon elected, it copies that log. It gets its proof once it has caught up.
- *Probation.* Two records expose rollbacks beyond the fault model. Each replica keeps a **receipt** for each peer, which is the last
  committed entry that the peer acknowledged. A receipt overturns a proof. Each leader's no-op also records **ballots**, which say where its
  electors' logs ended. A replica whose entries that election dropped checks them against its receipts (`consensus/holding.h`).
- *Stays.* One with an empty disk learns the stays from three others.
