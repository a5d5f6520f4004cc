# A hundred thousand busy events

**The problem.** A railway sells tens of thousands of trains at once. With 100,000 events, nearly every request was the only one of its client and event in a checkpoint, and each such pair cost a row or two in RocksDB, at about 2.5 µs a row.
Each event also cost a journal page, which the apply thread copied while it stood still. The aim: a request costs a replica at most 1.3 times what it does with 1,000 events, and the p99 at 300,000 a second is within 20 ms.

`service_speed 6000000 CLIENTS EVENTS` at a5724fcb, in µs of processor time for a request, on a crowded 32-core virtual machine, once each:

| | Apply | Checkpoint | Flush and compaction | The pause at a checkpoint (ms) |
|---|---|---|---|---|
| 48 clients that count, 1,000 events | 0.84 | 0.42 | 0.27 | 0.7 |
| The same, 100,000 events | 2.48 | 2.33 | 1.43 | 18 |
| Random keys, 1,000 events | 0.78 | 0.12 | 0.15 | 0.4 |
| The same, 100,000 events | 1.56 | 1.12 | 0.78 | 16 |

The surprise was that random keys were already the cheaper kind of ID here. A key has no state beside its four bytes of index. A pair has a hundred bytes, and 48 clients make 4.8 million pairs, of which memory keeps 2 million. The rest cost the apply thread a read.

## The options

Only the last was built.

| Option | Why not |
|---|---|
| Fewer checkpoints | The log's size sets their pace |
| Sorted runs of our own beneath the store, with many small rows in each value | Rows get cheap, but the pause, the pairs in memory and their reads all stay, and each such read would visit some twenty runs |
| One bundle for all quiet events, with an index for the group | A move or an archiving would have to read every bundle |
| The server files a quiet client's counters as keys | It would no longer know a client's highest counter, so every busy client would pay for a look in the index too |
| **Tails and a daybook on the server, and keys for quiet events in the library** | Chosen |

A quiet event keeps its open journal page and its newest keys in memory across checkpoints. What it adds to them also goes to the end of one shared list, the daybook, which a start replays.
A fold gives the event an ordinary page or bundle, so moves, feeds, backups and archiving see nothing new: a move only folds first. Payloads never enter the daybook, so erasure is as it was.
The daybook asks for a fold when it has 2 KiB for each open tail. So there is one forced fold in some forty requests, whatever the number of events.

The first 1,024 events to change after a checkpoint are saved as before. A group with fewer behaves exactly as it did, and a hot event's bytes are not written twice. In the simulator that number is 1.

The library gives a strand only to an event that it calls at least twice a second. That is where a row for each checkpoint costs as much as the keys would.

## What it gained

`service_speed 12000000 0 100000`, crowded again, one run each. This is the server's part alone.

| | Apply | Checkpoint | Flush and compaction | The pause (ms) | A start (s of processor time) |
|---|---|---|---|---|---|
| Before | 2.28 | 1.18 | 1.03 | 15.6 | 15.0 |
| With tails | 1.51 | 0.37 | 0.41 | 0.3 | 8.7 |

Five replicas on an idle 32-core machine, at 300,000 a second for 8 s from 48 clients, three runs each in turn. The 1,000 events had 50,000 seats, and the 100,000 had 1,000.

| | µs for a request: 1,000 events | 100,000 | p99 (ms): 1,000 events | 100,000 |
|---|---|---|---|---|
| Before (715e2776) | 4.12, 4.20, 4.87 (void) | 6.24, 6.39, 8.56 | 12, 12, 95 (void) | 38, 164, shed. All void |
| Tails, and the library's keys | 4.02, 4.16, 4.16 | 4.82, 4.86 | 11, 12, 13 | 24, and 38 (void) |

So the ratio fell from 1.5 to **1.2**. But those runs end before the first forced fold, and the one run of 45 s was void: the generator fell behind by seconds.

## The generator and the library had the same disease

- The benchmark's recorder made room by walking its table of events from the start, past all the places that it had just emptied.
- Its ledger visited every event three times in each 50 ms.
- The library kept an entry for every event that it had ever called, and all clients' tables doubled in the same second.

The first now takes turns, the second visits only what has changed, and the third forgets quiet events.

## Shed counters

A counter that was shed used to end a page of results, so an overload cost a row for every few answers. From format 6 a page may skip counters, at three bytes a gap.
A late request may then fill a gap with a page of its own, so a search goes on to the earlier pages among the same 128 counters. Its gain was not timed by itself.

## Left open

- Callers that count their own IDs still cost a row for each pair and checkpoint: known issue 96. The web clients do.
- An event with a waiting list is still saved by itself at each checkpoint in which the list changes.
- A quiet event's payloads are still a row each.

## Details that the manual leaves out

As they stood at 66795804.

- *Checkpoints.* From format 6, only the first 1,024 events that change after a checkpoint get a journal page and a bundle in the next. Each
  of the others keeps its new records and keys in memory, as two **tails**, and the **daybook** stores the additions to all tails together.
  A tail becomes a page or a bundle at 4 KiB, when its event moves, after 64 checkpoints, or when it is the oldest and the daybook has 2 KiB
  for each.
