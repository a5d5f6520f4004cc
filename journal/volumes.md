# Payloads in files of their own

**The problem.** In `bought.toml` nearly half of all requests leave a payload of 1 KB that is kept. Through RocksDB each was
copied into a write batch, a memtable and a blob file. An export fetched them one look-up at a time. A blob file mixes
events, so archiving one show freed nothing until all the others had been written again.

**What was built.** A checkpoint appends a busy event's payloads to that event's own files, past the page cache, and RocksDB
keeps one record for each run of up to 128. The files are synced before the flush that makes them count, so a checkpoint is
still one atomic edit of the manifest. [The manual](../docs/state.md#checkpoints) has the format.

| Choice | Why |
|---|---|
| Quiet events stay in RocksDB | A file and a sync for each of 100,000 events would cost more than the copies |
| A checksum after each payload, not one for the file | The file grows, and erasure changes it |
| Erasure zeroes a copy and renames it | A write in place could tear a block that holds other buyers' payloads |
| Deleting and zeroing wait for older views and exports | A backup or a late read may still need the bytes. A start finds unfinished chores from the runs, so there is no list to lose |

## Figures

Five replicas on one 32-core machine that others kept at a load of 56 to 91. **Each is one run**, and most shed calls, so
read the processor time and the bytes, not the waits. Times are microseconds for each answered request, in one replica.

| 50,000/s offered for 40 s, two clusters at a time | Checkpoint and flush | Fetching, mostly the export | Compaction | Answered |
|---|---|---|---|---|
| Before (1a867e3) | 2.66 | 6.60 | 0.59 | 57% |
| All the changes but volumes | 2.50 | 6.77 | 0.44 | 61% |
| Volumes, without [shelves](warm-results.md) | 0.96 | 1.94 | 0.81 | 83% |
| All | 1.19 | 0.97 | 0.36 | 54% |

| 40,000/s for 45 s, shows of 10,000 seats | Checkpoint and flush | Fetching | Answered | State written (MB) | On disk at the end (MB) |
|---|---|---|---|---|---|
| Before | 2.56 | 6.29 | 88% | 865 | 845 |
| All | 0.87 | 1.21 | 99% | 846 | 181 |

Apply took 2.8 to 3.4 in all six, so it gained nothing. Neither did the bytes written for each request gain much: no run was long
enough for the old rewrite to begin. `VolumesTest.ABusyEventsValuesAreWrittenOnceWhateverElseIsDropped` shows that volumes need none.

**Not reached.** The target was 80% of the floor in bytes at a p99 of 20 ms, for five minutes on separate machines. That was not
measured here. A kept payload is still written twice, to the log and to a volume. Where the disk sets the floor, and half the
payloads are kept, that alone limits a group to about two thirds of it. Keeping the log's segments as the payloads' home would
remove the second write. It was not built: a segment mixes events, so archiving and erasure would have to rewrite it.

**A wrong guess.** The work began as a cure for write amplification. The largest gain was in reading: an export now takes a run
in one read.

## Details that the manual leaves out

As they stood at 66795804.

- *Checkpoints.* A busy event's payloads bypass RocksDB, so that they are written only once and archiving can just delete them. If a
  checkpoint has 64 KiB of them, they go to the event's own **payload files** of about 16 MiB (`NUMBER.vol`; the code calls them volumes).
  The rest of an archived event's space comes back when RocksDB's live data is rewritten, which waits until there is room for a second copy.
- *Checkpoints.* In `DATA/state`, the folder with the highest number is the state. `staged/` holds an incoming snapshot and `spill/` holds
  spilled entries, and a start removes both.
- *Format, version 3.* A key of the byte 2, an event and an order number lists the payloads up to that order: their file, offset and first
  number, and twice each one's size, plus one if it is erased. In a payload file, each payload is followed by its XXH3, seeded with the
  event and the number, and zeros pad each checkpoint's part to 4 KiB.
