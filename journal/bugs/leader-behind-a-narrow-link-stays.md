# A leader whose link alone was narrow kept the lead

An outside tester (a model) found it. Its script was `disks-3-leader-behind-a-narrow-link-keeps-the-lead`. 0.3.0 has it too.

**How it showed.** Five replicas took 3,000 calls of 1 KB a second, and the link into the leader narrowed to 10 Mbit/s. In 3 runs of 4 the leader stayed for 18 s or more, and 40 to 64% of the calls were shed or timed out. The same link into a follower cost no call.

**Cause.** `Fitness` wanted three periods in a row with 200 bodies each, and a follower with twice the leader's room. In the simulator both were gone within a second.
Admission cut the window for the leader's own queue, which left 8 to 20 bodies a period. The followers' statuses waited in that queue too, so they seemed to trail, and their rooms fell to the least.

**Fix.** The leader also compares the queues that the replicas report of themselves. It hands over if it has been flooded, has had a queue again and again for 2 s, and a quorum of followers has had none.
In three runs of the script it left after 2.3 to 2.7 s, and 2 to 4% of the calls were shed.

**Rejected.**

| Option | Why not |
|---|---|
| Letting a period go on until it has 200 bodies | That takes 4 to 10 s, and the followers' rooms would still be the least |
| Asking for a shut door in each period | The door opens between floods. The leader stayed for over 5 s on 7 seeds of 16 |
| Asking that calls have been shed | The leader learns that from bodies, which are seconds old by then. It stayed on 5 seeds of 16 |

**Cost.** One more hand-over where a leader alone is flooded for 2 s, whatever the load. If every quorum has a narrow link, the leader stays as before.

**Still open.** Another outside tester (a model) showed it in a group of three, one of whose followers takes 150 ms to sync. In its one run the leader stayed for 18 s, and 66% of the calls were shed or timed out, against 63% before the fix.
In a group of five the leader left after 6.3 s. By the code, the leader wants a quorum of followers that are fit to lead and have no queue, and in a group of three that is both. Nobody has tried a fix. Hand the lead over.
`NarrowLeader.IsExpectedToStayInAGroupOfThreeWithOneSlowDisk` asserts the miss. The leader stayed for 8 s, and calls were still shed, on 15 seeds of 24, so the test searches up to 24 runs for one.

**Tests.** `NarrowLeader.HandsOverOnceAndNoMoreIsShed`, `StaysIfEveryQuorumHasSuchALink` and `StaysIfAllLinksAreAsNarrow`.
