# Keeping every result without slowing apply

All figures are processor time from `service_speed`, on a 32-core EPYC VM that was running other
builds (load 7 to 12 unless stated), one run each. The same binary moved by a third with that load.
They include the inventory, and about 44% of the requests are granted holds.

## New free-form keys

A new key must be proved new. The first design asked RocksDB, and trusted its Bloom filters to make
that cheap (commit 1acab84). My guess was 1 to 3 us a look-up. It was about 8: each sorted run costs
a cache look-up and a search of its filter's index, and Debian's build has its test hooks on.

| 5 million keys, 80 events | Apply, us a request |
|---|---|
| RocksDB's partitioned filters, 14 bits a key (1acab84) | 10.4 |
| Our own filters in front, 16 bits a key (e9bc75e) | 2.6 |

The first missed 100,000 a second before the state had even grown. Ours cost 8 bytes a key on disk,
so that a start can refill them without scanning the keys. With 50 million keys, at a load that
reached 77: apply 4.1 us, checkpoint 1.1, flush and compaction 3.5; peak memory 829 MiB, which
includes 15 million holds and 1.5 million orders; restart 5.9 s; the first key kept its result.

### Through the gateway

Two runs sent over 50 million keys from wrk to five replicas. figures-of-0.2.0.md has the second. The first,
with 768 connections at a load of 22 to 38, gave 76,000 to 125,000 a second and p99s of 16 to 45 ms
for each 20 s, in at most 1,454 MB. I had expected reads of the store after a filter's false hit to
slow it as the keys grew. At 30 million they were 11% of the apply thread, with 40 reads a second
from files. The filters and the table of recent keys were 30%, all cache misses, so `expect` now
prefetches both.

| `service_speed 5000000 0 20`, side by side, load 18 | Apply, us a request |
|---|---|
| Before | 3.57, 3.10, 3.65 |
| With the prefetches | 3.01, 2.49, 2.99 |

At first this showed no gain, because `service_speed` never called `expect`. It does now, so its
figures are not comparable with the others here.

## Counted IDs

Outcomes are appended to one journal for each checkpoint, with an index for each client. Pages are
packed on the checkpoint's thread. Filing each record at once was the top line of the profile, all
cache misses, so records are now filed 128 at a time with prefetches.

| 7 million requests, 50 clients, 80 events, run side by side | Apply, us a request |
|---|---|
| Filed at once (1acab84) | 1.71 |
| Filed in batches (e9bc75e) | 1.49 |
| The same, with `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | 1.22 |

A later run without huge pages gave 1.39. By its profile about 0.26 us of that is the results
layer, against an aim of 0.2.

## Many clients times many events

A client that makes one request in an event for each checkpoint costs one RocksDB key a request.
Writing in key order cut the checkpoint's share about in half.

| Clients x events | Checkpoint at 1acab84 | Checkpoint now | Apply now | Freeze now, ms |
|---|---|---|---|---|
| 50 x 80 | 0.31 | 0.39 | 1.9 | 0.09 |
| 1,000 x 80 | 0.89 | 0.60 | 2.1 | 0.07 |
| 50 x 10,000 | 3.1 | 1.5 | 4.1 | 6 |
| 1,000 x 10,000 | 7.2 | 3.3 | 10.5 | 7 |

The "now" columns were taken at a load of 55. The last two rows miss 700,000 a second by far. At
50 x 10,000 the profile is cache misses, spread over the client table and the inventory. The last
row was not profiled; it probably passes the 2 million resident clients, and reloads them.

## Two faults found by reading RocksDB's own records

- In 7.8, an iterator that heeds range deletions drops a sorted run, with status OK, when the first
  block of any table but the first is damaged (RocksDB pull requests 11782 and 11786). With one such
  block, a scan of 40,000 keys gave 9,289. Damage after the check at open could so have hidden stored
  results or changes. Compactions and lookups do report it. One table for each run would avoid it
  only in new files, and would make each table's index grow with the state. So scans now ignore range
  deletions and confirm each key with a lookup, which reads their values twice.
- The reclaimer's estimate of dead bytes does not fall when an ordinary compaction frees them, and
  replicas on one disk each count the same free space. A rewrite could then fill the disk and stop
  the replica. Instead of a better estimate, it now watches the room and cancels itself.

## What grows with the keys

Memory crept up by 130 to 340 MB over 40 million keys. I suspected RocksDB's indexes, filters and table
readers, and fragmentation. `service_speed` with 20 events, no purchases and glibc's own count, in MiB:

| Million keys | 5 | 30 | 50 | 80 | 100 | 115 | 125 |
|---|---|---|---|---|---|---|---|
| Allocated | 160 | 242 | 283 | 368 | 407 | 438 | 440 |
| Resident | 193 | 339 | 394 | 506 | 553 | 581 | 597 |

By arithmetic our own filters are about 245 of the 280 MiB, and the fates of 69 million holds at least
17. That leaves RocksDB next to nothing. The allocator's slack rose from 33 to 157 MiB.

So nothing was changed: 50 million keys is short of the filters' bound, which takes 112 million. With
mimalloc, resident memory stayed within 579 to 591 MiB from 120 to 220 million keys. A lower bound
would level off sooner, at the price of a read of the store for more new keys. At 70 to 80 million keys
RocksDB already had about a quarter of the apply thread's time.
