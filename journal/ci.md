# Fitting the checks into one run

**Problem.** Five stages build the tree four times, and the aim is 15 minutes on 32 cores. All times
here are from a busy machine, with 14 compilers.

| Choice | Before | After |
|---|---|---|
| Tests at once: 8, then 16, so two fault tests run side by side | 212 s | 119 s |
| Fault tests under TSan: all 40 passed once, and about half are kept | 120 s, alone | 119 s, with the rest |
| The three fuzzers one after another, then at once | 3 x 20 s | 21 s |

**Reports that nobody saw.** A sanitizer stops the process that it catches, and a fault test is built
to outlive a stopped replica. So reports now go to files, and any file fails the stage. With GCC's
shared runtimes UBSan ignored `log_path`, as a one-line overflow showed. The static ones honour it.

**The RocksDB suppression.** Without it, the store, RocksDB, service, backup and server tests gave 28
reports. In each, RocksDB made both accesses: in its memtable, its range tombstones or its first
start. Several of those frames have no symbol, so it cannot be narrowed by function.

**A bare system.** In a minimal Debian 12 with only `make`, on 2 cores and with no compiler cache,
`make demo` took 537 s and `make tests` another 528 s. The largest process took 577 MiB. The 577
tests then took 582 s, and their largest process 1.8 GiB.
