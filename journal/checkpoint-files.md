# Writing checkpoints once

The disk is shared with the log, and purchase payloads are most of a checkpoint's bytes.

**Blob files, through the memtable.** A flush puts large values in blob files, and compactions move
only keys. On the on-sale mix, 14 million requests left 1,056 MiB on disk for 1,076 MiB written.
Ingesting table files was not built: an ingested file holds its values inline, so the first
compaction would write every payload again. Free-form keys are small and do get rewritten: 50
million left 7,433 MiB for 12,920 MiB written.

**Getting space back.** A blob file mixes events, so one lasting event would pin every file.
RocksDB's collector copies live values out of old files whether or not they hold garbage, so it is
switched on only while half of the blob bytes are garbage. With 4 GB of 1 KB values written in 400
checkpoints, and under 200 MB of them live, the directory stayed between 416 and 941 MiB and 4.3 GB
were written. Lowering `max_size_amplification_percent` from 200 to 100 showed no gain (601 to
1,231 MiB, on a busier machine), so it stays at its default.

That was not enough for a long sale. At 400,000 requests/s a group, with events archived at 60% sold,
replicas filled their 8 GiB disks in four minutes and stopped. Garbage is counted only once a compaction
reaches the erased keys, and universal compaction reaches the oldest files last. So `Reclaimer`
estimates what each archive erased, and rewrites the live data once the dead bytes are 60 to 100% of it
(7204779). The share is random so that replicas do not rewrite together. The next long run archived at
20% sold, so the two are not like for like; its disk swung between 2.8 and 4.6 GB for the seven minutes
that were watched. `tests/host/rocks/space_test.cpp` isolates the effect.

**Verifying at start.** Every file is read at start, so that a damaged replica never votes. With
RocksDB's CRC32C (commit e9bc75e) opening 941 MiB from the page cache took 991 ms. With XXH3,
709 MiB took 190 ms. The time still grows with the state.

**A wrong guess.** A failing disk took a second to stop the process, and I blamed RocksDB's recovery
from a full disk. Turning that off changed nothing; the pause fits the sleep that follows a failed
flush. Recovery stays off, because a failure must be final.

**Direct writes.** They are on because the first touch of memory, page cache included, is slow on
small replica VMs. On the 32-core VM they gained little and cost something: run side by side at a
load of 53, flush and compaction took 0.26 us a request against 0.28, and fetching an old result took
97 us of processor time against 58, plus a wait for the disk. `RocksOptions::direct_writes` turns
them off.
