# A quicker start

**The problem.** A restarted majority took up to 14 s to read its disks, and one replica's restart raised
the p99 of the others on its disk. With 1 GB of state, `strace` showed three steps in a row: 0.5 s or more to
verify the files, 0.8 s to build the inventory, and then the log, which held up to 700 MB.

## How to read the files

A script read 2 GiB that were not cached, 1 MiB at a time, beside a writer that synced 256 KiB every
millisecond. Two runs, on a machine that others were loading. Its kernel reads 8 MiB ahead.

| Reader | Seconds | The writer's p99 (ms) |
|---|---|---|
| Plain, as RocksDB's own check reads | 4.5, 4.7 | 11, 9 |
| No read-ahead | 2.1, 2.6 | 2, 2 |
| One piece ahead, by `posix_fadvise` (kept) | 1.4, 1.6 | 5, 8 |
| The same, four threads | 1.2, 1.1 | 85, 78 |
| Direct | 1.0, 1.0 | 5, 6 |

The plain reader was all processor time, probably the first touch of large pages: with four threads, right
after it, the same bytes took 0.5 s at a p99 of 30 ms. Direct reads would leave the inventory's 3,000 small
reads uncached, and would read again what a recent start left in the cache. Snapshots are read the same way.

The files are now verified on one thread, newest first, while another loads the state and the log. The log is
[shorter](log-footprint.md) too. Verifying after the start would make it independent of the state's size, but
promise 6 says that a damaged replica does not vote, so it was not built.

**The figures for the whole start, before and after, were lost** in a shutdown. On separate machines, under load, a restarted majority now answered
within 4.8 s of its start ([the fifth check](independent-check-5.md)), against 4.7 to 13.7 in the fourth, whose machines and load differed.

The events are now [loaded side by side](side-by-side.md), and the log is read after the verifying.

## Scans read each value twice

They do so to [notice a damaged table](stored-results.md#two-faults-found-by-reading-rocksdbs-own-records).
Timed with the thread's clock, the 3,052 second reads of a start took 39, 46 and 41 ms of about 1 s. At 14 us each, the
few hundred scans a second that repeats cause under full load come to under 0.01 cores. So it stays.
