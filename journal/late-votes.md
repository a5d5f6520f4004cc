# A vote that outlives its disk

[An earlier entry](rollback-defences.md) argued that a late vote could give a term two leaders. We scripted it (`sim.Seeds/LateVotes`), and it did, on every seed. Writing
the script showed a second way. In both, B votes for C, is rolled back, and votes for D in the same term. Neither is the accepted loss, since B hears at least three peers.

| Way | Why B cannot know | Fix |
|---|---|---|
| C loses its unsynced term in a power cut and stands in it again. B's first vote then arrives | No disk has a trace of the term | A vote names the run that asked for it |
| C is cut off with B's vote. Its request reaches A late | The three peers that B hears are all in the old term | Statuses say whom a replica has allowed to stand, by a pre-vote or a hand-over. If B does not hear that one, it takes the next term for spent |

A pre-vote's quorum has two members besides B, so B hears one of them. The second fix costs one more election, and only if a replica restarts after a candidate has vanished with its pre-votes.
The record is in memory. It is lost if that peer restarts too, and B does not count such a peer until it has left probation.

Only a peer's first answer counts. Our first version used every status, and two replicas on probation that could not hear each other then spoiled each election for ever.

| Not taken | Why |
|---|---|
| Votes that expire | On slow disks a vote takes seconds, and safety would rest on a clock |
| Refusing a request that is older than a peer's restart | Staggered starts after a power cut would lose elections |
| Skipping a term after every start | Every failover that needs a restarted replica would take two elections |

## If a term does have two leaders

We had said that the group would stop. It did, but one status too late: a follower of C took the commit of D's follower for its own entry, and applied it. A status now carries its last entry's
era, which is compared before anything is counted. Comparing the leaders that two replicas name needs no new field, but misses the usual case, in which one of them has timed out.

## Left open

- A replica whose state is damaged answers until its sample is compared. To close that, every answer would wait for a second replica's apply and status.
- The accepted loss is still silent if it took only the last requests in flight. A receipt could show that C was rolled back, but not that anything answered was lost, so using it would stop healthy groups. [Ballots](bugs/known-2-a-lost-tail-was-silent.md) later narrowed that.
