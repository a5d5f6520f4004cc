# Why purchases stalled past capacity

**The problem.** At twice the capacity (`overload@520`), purchases' p99 was anything from 61 to 411 ms. All runs are from
32-core virtual machines that ran nothing else of ours, old and new in turn.

## The evidence

A scratch build logged each purchase's wait, each checkpoint's stages, and every replica's positions and log use each 10 ms.
Most of the time purchases had a p50 of 33 ms and a p99 of 50, which is the queue that clients' windows allow. The rest came in spells of
100 to 400 ms in the last two seconds of the rush. Where log use was recorded on a host that was fast enough, a spell came with a log at its limit of 960 MiB.
A leader with a full log orders nothing, and a follower logs nothing.

A checkpoint starts at 512 MiB at the latest, and the log grows by about 550 MB/s, so it has 0.8 s. Two things made it slower than that, and only past capacity.
Both come from shed requests, whose counters are never used:

- Every client's list of gaps changed, and was read back from the store to be changed. That is 2,560 reads in a row, behind the log's writes.
- Each gap ends a page of results, so there were about 100,000 keys. A client's pages were written from the lowest counter up, which is
  descending key order, so each insertion searched the memtable from the top.

## The change

The checkpoint's thread keeps the lists that it wrote last time, reads nothing for a client that had no gaps, and writes pages in key order (43b8b18).

| | fa29036 | With the change |
|---|---|---|
| Preparing a checkpoint, median (ms) | 214, 260, 325, 271 | 89, 86, 91, 94 |
| Writing it to the memtable | 93, 117, 117, 123 | 55, 61, 49, 58 |
| Flushing it | 239, 253, 273, 282 | 258, 270, 263, 295 |
| The slowest checkpoint | 804, 842, 856, 916 | 698, 685, 735, 786 |
| The fullest log (MiB) | 960, 961, 960, 960 | 813, 857, 792, 867 |
| Purchases' p99 (ms) | 87, 122, 183, 102 | 52, 54, 50, 52 |
| Answered | 84, 80, 78, 80% | 81, 79, 79, 75% |

The second column also has the [cold segments](first-touch.md#threads-that-need-little). In nine more runs the p99 was 51 to 58 ms.

It seemed to answer two points fewer, but it had run second in every pair. So here are six pairs in which it ran first:

| | 44ebe9e | 9b1bbe6, just before the change |
|---|---|---|
| Purchases' p99 (ms) | 56, 56, 53, 57, 64, 54 | 52, 112, 183, 187, 270, 120 |
| Answered (%) | 73, 76, 82, 78, 77, 74 | 72, 79, 80, 81, 75, 71 |
| Peak memory (GB) | 1.67 to 1.68 | 1.91 to 2.04 |

The margin is 100 to 150 MiB, so a faster disk under the same processors could fill the log again. The flush is now most of a checkpoint. Larger
writes might shorten it, at the price of longer syncs at every load. They were not tried.

## Other options

| Option | Result |
|---|---|
| Copying each client's gaps on the apply thread | Not built. It needs no cache, but triples their memory, which can reach 64 KiB a client |
| Prefetching the tail of a list before searching it for a retried counter | The two searches took 6.8% of a replica before and 5.9% after, while the rest of apply fell alike. One profile each. Not kept |

## Wrong guesses

- **That it was a regression.** 0087780 had 175, 58 and 66 ms, in turn with 51, 55 and 54 for the change. Whether later commits made a full log likelier was not settled.
- **That the replier lagged.** Up to three replicas' apply does fall behind, by as much as 1.1 s, but the leader passes them over. Purchases mostly kept their
  50 ms meanwhile.
- **That shut doors held the purchases back.** Under 1% of the sampled bodies met one, if any.

## With the cold segments undone

1153fa8 and fa29036 in turn: purchases' p99 was 54, 53 and 53 ms against 129, 158 and 99, with 82, 77 and 74% answered against 81, 75 and 78.

## Rations: when the disk cannot take the purchases at all

**The problem.** `bought.toml` at 200,000 a second with payloads of 8,000 bytes gave three elections and a silence of 0.9 s, with no fault.
A checkpoint writes 256 KiB at a time and the log writes all that it has, so the log starves the checkpoint until it is full. Then it takes nothing until the checkpoint ends.
The leader handed over after 500 ms of that, to a replica whose log was as full. `OverloadedDisks` gives the simulator's log and checkpoints one rate of bytes. On disks of 1 MiB/s with logs of 4 MiB, it showed silences of 4.4 to 6.8 s and up to three elections.

**The change.** The room that is left as a checkpoint begins comes free along a curve that never reaches the budget. Each status carries that ration, and the leader orders within its own and a quorum's.
Each status also carries how long the sender's checkpoints take, and the leader hands over only if its own take three times as long as a quorum's. That replaced the timer for a full log, and its exception for slow commits.
Tracing found two more causes:

- Payloads are logged later in the turn than their entries. So a leader with one byte of room ordered its whole pool, and logs reached twice their budget. It now counts the bytes that it orders.
- A leader that is short of room drops bodies from its pool, and followers offer them again. It took that for deafness. It now judges its link only while nothing waits for room.

| Option | Longest silence in the simulator, with a leader whose disk is quick | On real processes, one run each |
|---|---|---|
| Each replica keeps to its own ration | 3.5 to 4.0 s (1 MiB/s). The leader runs ahead, and followers gulp the backlog | |
| And a follower's wait for room counts as a queue | 0.4 to 0.9 s (8 MiB/s). Entries are too large for a thin ration | |
| Each keeps to its own, and the leader to a quorum's | 0.1 to 0.2 s | 183 ms. Two followers lag, so a third of the median waits for a keeper, and they catch up in bulk |
| Followers take what is ordered, and one body may always be under way | 3.0 to 3.2 s. That one body fills their logs | 62 ms, and 6% waits for a keeper |
| The same, with one such body in each election timeout (kept) | Under 0.5 s (6 MiB/s) | |

The real runs shared their processors with compilers, so their rates say little. Each still had one or two hand-overs: for deafness in the first, and for a crowded link in the second.
The kept option has yet to be run on a quiet machine, and so has the on-sale.

**What is left.** A log may have 48 MiB unsynced, or a quarter of its budget. A disk that needs a second for that still falls silent for as long, and one that needs half a second reached 0.8 s.
A leader whose own log trails a quorum's by an election timeout still hands over, as it should: with a disk a quarter slower that happened on one seed in three, and answers rose by a third.
