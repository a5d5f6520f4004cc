# Random keys in bundles

All figures are from one 32-core EPYC VM that other work kept at a load of 40 to 140, one run each. The same program moved by a third with that load,
so keys and counters were run side by side. Times are processor time on all of a replica's threads, from `service_speed`, with the state in memory.

## The problem

Most HTTP callers send random keys. Each was a row in RocksDB, behind Bloom filters that stopped growing at 100 million. With 20 million requests to 20 events,
a key cost 4.1 µs and a counter 0.7. A move shipped the rows one by one, and a busy event with 8 million of them never arrived.

## The floor

- A key's 16 bytes must be written once. At what a counter's bytes cost in a checkpoint, that is 0.05 µs.
- A new key must be proved new. That takes at least one random access to memory. In batches of 32, over 2 GiB of huge pages, one took 31 ns, and 40 ns for four lines.
- So the floor is about 0.1 µs more than a counter.
- A read of the store takes 10 to 35 µs, and the apply thread waits for the disk too. So only about one new key in 1,000 may need one. No filter does that in under 10 bits a key.
  **Memory with a bound and a constant cost exclude each other**: 500 million keys need 0.6 GB at the least.

## The designs

Only the first and the last were built. The other figures are arithmetic, for 500 million keys.

| Design | Memory for a key | Reads for a hit | Why not |
|---|---|---|---|
| Rows, with larger filters | 2.3 bytes | 1 | The rows themselves cost 2.6 µs in checkpoints and compactions |
| Pages in order of arrival, one filter, and sorted runs of hashes that are merged on disk | 2.1 | 10 to 20 | Each old retry would hold up apply for milliseconds. Merges span checkpoints, so moves and snapshots would have to carry half-made ones |
| Pages in order of arrival, and an index from hash to page | 5.5 | 1 | A page's number takes 22 bits |
| **A bundle for each checkpoint, whose pages the hash chooses, and an index from hash to bundle** | 3.9, measured | 1 | Chosen. A bundle's number takes 10 bits, and nothing is ever rewritten |

## What each step gained

With one event, where a counter is cheapest, at 0.35 to 0.5 µs. The load's noise is as large as the last three gains.

| | µs a request, near 100 million keys | Resident bytes a key |
|---|---|---|
| Bundles, with prefetches in the loops that look ahead for each request | 1.1 to 1.2 | 5.3 |
| The prefetches in very short loops of their own, and each shard's array grown in the allocator's steps | 0.9 to 1.0 | 6.6 |
| Shards in blocks of 1 KiB | 0.9 | 4.5 |
| The benchmark on a replica's heap, with huge pages | 0.8 | 4.3 |
| Twice the room on the shelves, so that as many retries come from memory as with counters | 0.7 | 4.3 |

| `service_speed 500000000 0 1`, by hundred million | 1st | 2nd | 3rd | 4th | 5th | All |
|---|---|---|---|---|---|---|
| µs a request | 0.71 | 0.84 | 0.80 | 0.80 | 0.94 | 0.82 |
| Resident at its end (MiB) | 1,123 | 1,541 | 1,933 | 2,323 | 2,665 | |

Counters, on the next core, took 0.44 µs over 500 million (0.37 to 0.49 by hundred million) and 499 MiB. So a key cost **0.38 µs more**, against an aim of 0.5, but about 0.52 more in the last fifth.
The disk had 38 bytes for each key and 15 for each counter. A start took 26 s of processor time with the keys, and 0.2 s with the counters.
With three cores, a start with 90 million keys took 2.8 s. With 20 events and 60 million requests, a key cost 0.94 µs and a counter 0.62.

On five real replicas, at 100,000 a second with payloads of 16 bytes for 100 s, the median second's p99 was 9.2, 10.5, 11.5, 9.2 and 9.7 ms in each 20 s. No run of an hour was made.

## Moves

An event took 160,000 keyed holds a second, and was moved after 63 s, with 10 million keys.

| | Time | Shed |
|---|---|---|
| The target indexes the lists of hashes. Two groups of three on 3 full cores, twice | 29 and 30 s | 52,000 and 24,000 |
| It indexes the keys in the pages. Two groups of one on those cores | 7.1 s | 0 |
| The same, with two groups of five on 22 shared cores, and payloads of 1 KB | **8.3 s** | 0 |

The rows are not like for like. But the lists arrive at 13 million keys a second, which is twice what an apply thread can enter, and indexing topped that run's profile. Pages bring under 2 million a second.

## Wrong guesses

- **That a prefetch costs nothing.** One that misses the TLB waits for the walk of the page tables. With a hash or a parse between them, three walks a key did not overlap, and took 0.4 µs.
- **That arrays of the exact size waste no memory.** All shards grow in step, and left holes in each of the allocator's size classes.
- **That a target has nothing of an arriving event.** The heir stores refusals for an event that it has not heard of. Their bundles would have had the copy's numbers, so it now drops them first. This was found by reading.

## Bringing it onto 0.4.0

The design above was built on 0.3.0, and was first released in 0.5.0, with format 6. In between, 0.4.0 had gained readers of stored results that knew only rows.

| What 0.4.0 had | What it needed |
|---|---|
| A retiring group hands its refusals to group 0 | It unpacks each page of a bundle into one streak a key, so the step is unchanged |
| An event that has only refusals leaves memory, and is loaded at its next write | The index is loaded with it |
| Listing a quiet event's keys costs no walk through a busy one's | A period links the keys of each bundle |
| A row that comes twice replaces the first | The same, so that format 5 keeps its bytes. A test compares the store, a copy and a bequest with a checksum that 0.4.0's code gave |
| Other threads read ahead for old retries | Only the index knows a key's page, so they ask it under a lock, which the apply thread takes only to add. Pages lie in blob files, which RocksDB now caches. A page is read by one of them at a time: before that, readers of the same pages filled the threads, and a page in a file that was not open yet came after four reads' time |

Asking the apply thread to find the pages was rejected, since it is waiting for the disk just when they are needed.
A cache of our own for pages that were read ahead was rejected too: a reader's view may be from before a drop, and bundles' numbers are used again after one, so a result would have depended on it.

The drop before a copy, under "Wrong guesses", covered only the dates that were in memory. A date that had left memory with its refusals made the target throw. Each date is now cleared when its first item comes.

These are from `service_speed` on the same VM, at a load of 20 to 170, in µs of processor time for a request. The short runs took turns, three times each. The long ones ran once.

| | 0.4.0 | Bundles |
|---|---|---|
| 3 million keys, one event | 3.4, 3.5, 3.7 | 1.0, 1.3, 1.2 |
| 3 million keys, 10,000 events | 4.9, 6.7, 6.9 | 2.9, 3.8, 3.2 |
| 10 million counters, one event | 0.54, 0.78, 0.73 | 0.51, 0.70, 0.66 |
| 100 million keys, one event: the first, fifth and last ten million | 3.5, 9.1, 27.0 | 1.4, 1.4, 1.1 |
| Resident after 30 and 100 million (MiB) | 1,144 and 1,414 | 844 and 1,152, which is 4.6 bytes for each further key |
| On the disk after 100 million (MiB) | 9,764 | 3,654 |
| Moving an idle event with 2 million keys between two groups of one: seconds of processor time at the source and the target, once | 23.3 and 8.8 | 3.4 and 2.9 |

## A bound on the memory

These figures are arithmetic, from before anything was built. The index is only a cache of the bundles' lists, and replicas need not agree on it, so each option keeps format 6.
An hour at 400,000 keys a second is 1.44 billion keys, which take about 6.5 GB now. One new key in 760 then costs a read.

| Option | Memory for that hour | Price |
|---|---|---|
| Let go of an idle event's index, and load it at its next key | No less for one busy show | That write waits 30 to 50 ns for each stored key, unless the read-ahead loads the index |
| Keep fewer bits of each fingerprint | At least 3 GB, since a bundle's number takes 12 bits | Each bit doubles the reads for new keys |
| **Keep the newest bundles' index in memory. Write the older part to a local file, sorted by fingerprint, behind one filter of a fixed size** | As chosen: 1 GiB gives 6 bits a key | An old retry takes two reads. At that hour's end about 6% of new keys take one, with a Bloom filter. At 2 GiB that is 0.4% |

The last is the only true bound. Its file would be no part of the state, so moves and snapshots would not carry it, and a start could rebuild it from the lists.
Its reads are too many for the apply thread, so the read-ahead would have to run all the time once the filter is crowded. As "The floor" says, the cost of a key must grow if the memory does not.

## Registers

The last option was built, with three changes.

- **The old index goes to the store, and not to a file.** The state machine has no files, and a start then loads the filters instead of indexing every key. Its tables are local: a move leaves them behind, and the target makes its own.
- **Each event has its own registers, which are never merged.** Archiving then frees their filters at once. Merging would have rewritten 69 GB in that hour, and one filter over unmerged registers costs as many reads as a filter for each.
- **All indexes leave together, in a round.** If only the largest left, idle events could fill the budget, and a hot one would then make a tiny register at every checkpoint.

`service_speed 850000000 0 1`, with the state in memory, on three crowded cores, once:

| Million keys | 0 to 200 | To 400 | To 600 | To 800 | To 830 |
|---|---|---|---|---|---|
| µs a request, on all threads | 0.59 | 0.73 | 0.82 | 1.32 | 7.4 to 7.8, from 810 on |
| Resident at its end (MiB) | 1,571 | 2,367 | 2,905 | 3,947 | 4,077 |

About 730 MiB of that is not for keys. The last column was a mistake of policy: the fourth register began with a filter of 512 MiB, and two older ones were halved to 5 bits a key to make room, though all four fit at 11.
A new filter now starts no more generous than the others. Only a test with small bounds shows that; the long run was not repeated.

Up to 800 million keys the bound saves little, since the heap keeps what the old index had. What it gives is that a replica gets slower instead of running out of memory, and that a start indexes 200 million keys at most.

**A wrong guess:** that a register need not know whether its last bundle was whole, since a start could index that one again. An event that had one burst has only one bundle, so a start would have indexed everything. A test found it.

## Not done

- Filters are halved by their bits for a key, and not by their use, so an idle event keeps as much as a hot one.
- A replica that restarts in the middle of a copy indexes all of the arriving event's keys, whatever the bound.
- Results that are made during the copy still wait in memory, 4 million at most, and a copy that has passed that goes on to the end of its round before it fails.
  Later rounds could ship the newer bundles instead.
- A retry that is older than the shelves holds up apply for one read, since 40 bits cannot prove that it is a retry.

## Details that the manual leaves out

As they stood at 66795804.

- *Exactly once.* The apply thread must tell a new ID without reading the disk. So memory holds each active client's highest counter, a bit
  for each recent one and up to 4,096 older gaps, a filter of known clients, and an index of idempotency keys. Whenever those cannot tell,
  the stored results decide, so the answer is always exact. A client's results share pages, at about 13 bytes each beside the result. From
  format 6 a page may skip counters that were shed. Retries of old keys each need such a read. While the apply thread mostly waits for them,
  64 other threads look up the writes that come next, so that the reads overlap (`host/server/read_ahead.h`).
- *Exactly once.* A write to an event that does not exist stores its refusal too. Memory lets go of such an event after two checkpoints, and
  a start does not load it. The next write to it reads the disk.
- *Exactly once (memory; bound).* Results and writes that are not yet saved: Two checkpoints' worth. Recent result pages, and recent orders'
  payloads: 256 MiB each. With idempotency keys the pages take up to twice that. Filters: 256 MiB, or about 100 million clients. Beyond
  that, more new ones cost a read. Indexes and registers of idempotency keys: 3.5 GiB, and 4 bytes a bundle. Each event's tails and small
  index: 12 KiB. Clients: About 2,000,000, each until it has been silent for 120 s. RocksDB's cache: 64 MiB.
- *Idempotency keys.* A checkpoint writes an event's new keys and their results as one **bundle**, which never changes. A keyed hash of each
  key chooses its page of about 128. The event's index maps 40 bits of that hash to the bundle's number. So a retry costs one read, and a
  new key almost never does. A bundle also lists those 40 bits, so that a start can rebuild the index without the pages. A move copies
  bundles as they are, and its target first drops any that it has for the event.
- *Idempotency keys.* Once the indexes have 200 million keys, checkpoints write each to the store as a **register**, at 8 bytes a key, and
  memory keeps only a Bloom filter of it. A retry of such a key costs two reads. The filters share 1 GiB, and are halved to fit. So beyond
  about 600 million keys in a group's live events, ever more new keys cost a read.
- *Idempotency keys.* Before format 6, each key is a row of its own, behind the filter. Those rows stay, and are searched after the bundles.
