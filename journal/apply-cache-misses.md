# The apply thread's cache misses

## The problem

The aim was 0.4 µs a request. The first complete inventory (45aa038) took 1.53 µs on the onsale mix
and 2.96 µs on all-writes, but 0.12 µs on one show, where the state is small and most requests are
refused. Its profile was flat, with every table near the top.

A pointer chase on the same machine gave the reason: a load costs 171 ns in a set of only 4 MB, 225 ns
at 64 MB and 304 ns at 512 MB. Huge pages barely changed the last (300 ns). A request follows about
ten dependent addresses. The wrong guess was that the L3 cache would hold most of them.

## What was tried

All figures are from `build/bin/inventory_benchmark` on a 32-core EPYC VM that was running other
builds, so compare only those in one row. They are the thread's CPU time for each request.

| Change | Before | After | Kept |
|---|---|---|---|
| Look ahead over 25 requests, one link of each chain at a time (d36641a); inventory alone | 1,174 ns | 718 ns | Yes |
| The same through the whole service, with 1 KB a request of junk through the cache (6fc018e) | 1,523 ns | 934 ns | Yes |
| Buyers in a linearly probed table (1e16913) instead of Abseil's (6fc018e) | 960 ns | 844 ns | Yes |
| The codec gathers bytes on the stack before appending (f0fb346); three pairs of runs | 824, 771, 713 ns | 818, 783, 634 ns | No |

- Looking ahead at first gained only 8%. g++ 12 treats a function that only prefetches as pure and
  removes the calls, which silently took out Abseil's `prefetch`. `base/prefetch.h` guards against that.
- Even when it ran, Abseil's prefetch loads the slot where the probe starts, and the entry is often
  some lines further on. A half-full linear table keeps it within two lines.
- The codec change came from a misread profile: `perf report --comm apply --sort sym` adds other
  threads' samples to shared symbols. `--sort comm,sym` is right.
- Pauses of 150 to 800 ms in the first runs went away when the benchmark used RocksDB. They seem to
  have been the in-memory fake disk, freeing its map on the timed thread.

## Where it stands

Whole service, 500,000 requests a second of log time for 15 s, one run each, load average above 100.

| Mix | Events | Granted | Without looking ahead | With | Longest entry of 100 requests |
|---|---|---|---|---|---|
| onsale | 80 | 73% | 1,093 ns | 709 ns | 1.6 ms |
| all_writes | 600 | 100% | 2,135 ns | 1,204 ns | 0.6 ms |
| one_show | 1 | 4% | 220 ns | 251 ns | 2.3 ms |
| many_events | 10,000 | 96% | 2,902 ns | 1,523 ns | 1.5 ms |

The 0.4 µs aim is missed except on one show. The benchmark has no reads, repeats or requests out of
turn. In `tessera bench` with one overloaded group on that machine, the apply thread took 1.4 to
1.5 µs a request, kernel time included, and no function had more than 4% of it.
