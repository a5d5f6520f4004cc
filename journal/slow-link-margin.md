# Margin for a failover behind slow links

**The problem.** After [the first fixes](full-queues.md), one round in twelve still took 3.03 s: the leader and another replica fail, and the majority needs two
followers behind 20 Mbit/s with a 3 s queue. Each earlier fix had been aimed at one failing run, and the next run found another way. So this time the
aim was the whole distribution.

`FullQueues.TwoBehindTheWorst` was written first, and failed on 2 of 84 seeds. For the worst seeds I printed, for each 100 ms, the bytes into each
slow follower by kind of message. Every slow run showed a burst that nobody needed.

Each row adds to the one above. Times are the longest silence in seconds.

| Change | Seeds | Median | 90th | Worst |
|---|---|---|---|---|
| Before (fa29036) | 84 | 1.51 | 2.07 | 3.02 |
| A door that shuts tells all recent clients at once. Before, each heard when its next body got through the queue, and 4.4 MB came in | 84 | 1.50 | 1.80 | 2.28 |
| The leader remembers who followed it for two timeouts. The follower's two special cases go | 84 | 1.47 | 1.80 | 2.28 |
| Statuses report the queue into their sender. One slow follower fetched from the other, whose queue held five copies of each request | 84 | 1.45 | 1.90 | **3.87** |
| A door stays shut until the term commits | 84 | 1.43 | 1.92 | 3.87 |
| Repair times only the first answer of a burst | 84 | 1.45 | 1.93 | 3.95 |
| A slot asks for a bounded number of bytes, and a replica that hears nobody has not "caught up" | 168 | 1.37 | 1.83 | 3.05 |
| A gap that a shut door left is no loss, and a silent leader counts as none | 168 | 1.34 | 1.73 | 2.45 |
| A follower whose repairs fill its link may take a foothold | 168 | 1.32 | 1.71 | 2.15 |
| The rest, below (a533af3) | 280 | 1.40 | 1.73 | 1.98 |

The rise to 3.87 s came from an older bug, which these seeds now met. After a stall the leader cuts entries of up to 1 MiB. A follower that expected 2 KB each asked for
eight chunks of them, got 1.4 MB, timed out, learnt nothing and began again, for ever. So three rows were measured through that bug, and their own gains are not shown.

After a power cut of all, one seed of 42 then took 3.11 s:

| Change | Seeds | Median | 90th | Worst |
|---|---|---|---|---|
| Before (fa29036) | 42 | 0.99 | 2.08 | 2.69 |
| Requests to clients count in the repair window. Payloads that no peer had were all asked for at once, 5.7 MB | 126 | 0.79 | 2.08 | 2.75 |
| A restarted replica's door is shut until it hears a leader. 64 clients' trickles are 16 MB/s | 280 | 0.61 | 1.94 | 2.38 |

On real processes the seed that took 3.03 s took 1.89 s, and 1.83 s in [the seventh check](independent-check-7.md).

That check then took 3.20 s after a power cut (finding 31). A queue from before the cut cost 1.5 s, and a snapshot took 1.5 of the 4 MB that followed the foothold.
So a snapshot now waits for the first commit, but for at most 1.5 s, and not if the hollow log is out of room. Without that last rule, seed 2102069 lost the whole 1.5 s.

## Considered

| Option | Why not |
|---|---|
| Take a foothold at once if the catch-up looks too slow | It would cut the median by 0.7 s, but not the worst runs, and a wrong estimate costs a snapshot |
| Shut every door after 500 ms with no leader | On slow disks it would add the opening time to a failover that is already near 3 s |
| A byte limit in the chunk's format | `ChunkAsk` already has ranges |

## Wrong guesses

- **That the leader's memory was the fix.** It removed the cause of that one round, and changed nothing in the distribution.
- **That a peer's queue should delay every repeat.** A deaf peer's queue grows for ever, so a repair asked of it was never asked of another. Seed 609112 caught that.
  Only chunks wait for it now, and their slots time out.
- **That a shut door says nothing else.** Its answers carry feedback, so a cut-off replica made clients forget the leader 40 times a second (seeds 1134 and 5913).
- **That a door had been open if its last turn was over a heartbeat ago.** An idle replica's turns are that far apart, so it announced its door for ever, and each announcement kept the
  client "recent". A replaced machine so shut its successor's door (seed 3008645).

## Older bugs that new seeds found

| Seed | Cause | Fix |
|---|---|---|
| 2095711, over 3 s | The only electable replica gave way for a second to a rival whose third voter had a hung disk | It gives way for two timeouts, not four, and not to one that has had its vote. 600 seeds of long paths still pass |
| 2100276 with `--narrow-links`, **promise 1** | A foothold exactly at an entry made the log seem to have it. The replica logged that entry's payloads, and they counted as a whole copy | Payloads follow only an entry that is really there |
| 5302332 with `--slow-snapshots 5000`, over 3 s | No client heard the leader, two replicas were hollow, and the other whole one was cut off from the leader, too few entries behind to catch up | It catches up in rounds while others follow a leader that it cannot hear |
| 6210079 with `--narrow-links`, over 3 s | The leader's disk hung just after a commit that had waited for another fault. It took all disks for slow, and ordered nothing that could show otherwise | It times an empty entry |
| 8008127, and 8302931 with `--slow-snapshots 5000`, over 3 s | Only a leader that no client heard still knew that a body had been ordered | The client packs it again after a second |
| 9027381, over 3 s | The same, but the leader did not hear the client | A follower's offer of such a body stands for the probe |
| 8218933 with `--narrow-links`, over 3 s | A leader emptied a place, counting on two replicas that it heard but did not reach. It was deposed, got the lead back, and did the same | Only those that hear it count |
| 2301863 with `--slow-snapshots 5000`, over 3 s | Two replicas were hollow and two out of reach. A lone client probed one of five every 200 ms, so the only one that could answer came once a second | Late probes go to the leader too |

Each showed in one seed of tens of thousands, and earlier sweeps of that size had passed. So a clean sweep bounds how rare the remaining bugs are, and no more.

## Left

- Findings 31 and 32, of 3.20 and 3.46 s. I guessed that a queue which drains slowly was taken for a longer path. [That was one cause of three](busy-machines.md).
- The median is the 750 ms that a follower tries to catch up before it takes a foothold. Five runs in six end with one, and so with a snapshot over the slow link.
- A queue that is full at a power cut outlives the restart, and the election waits for it. The seventh check saw 7 MB queued, which is 2.8 s.
- Answers resume, but old calls go first, so a new one may wait for seconds.
- `Transfers.ALeaderStaysWhileItsQuorumTakesInALongTail` now drops footholds, since with them its tail no longer takes the 1.5 s that it requires.
