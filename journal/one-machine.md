# What limits one machine

Runs of 6 to 14 s on a 32-core virtual machine, one for each variant unless said, so small differences
mean nothing. The host's other tenants move the median wait by up to three times.

The disk takes about 2.1 GB/s. By arithmetic a request costs it about 3.8 KB with three copies and
5.7 KB with five, checkpoints included, against the floor's 5 KB. So the most that we could reach is
1.32 and 0.87 of the floor, and near that any burst shows in the p99.

| Problem | Tried | Result | Kept |
|---|---|---|---|
| Repeats of old IDs queued for one fetch thread, whose reads wait behind the log's writes | Eight threads | At 550,000/s: 94.1% answered with one, 99.8% with eight | Yes |
| All five wrote checkpoints at the same moment | Staggering them | At 550,000/s the p99 fell from 190 to 60 ms | Yes, as a period for each replica |
| The same | Limiting RocksDB to 100 MiB/s | p99 33 against 40 ms at 500,000/s, but 20 against 15 with five copies | No |
| The same | Checkpoints through the page cache | 59.5 against 59.9 ms | No |
| The load began while replicas still touched their memory | The benchmark waits for them | First second's p99 at 400,000/s: 655 ms before, 59 after | Yes |
| Overload never ended: behind a 200 ms queue every caller retried | A 10 ms queue while shedding | Before (`overload@600`, void): about 480,000/s answered, still shedding 6 s after. After (`overload@520`): about 620,000/s, normal in 2 s | Yes |
| Processor time | Entries 1 ms apart and log writes 1 ms apart | 1.95 cores against 2.02 at 550,000/s, and it shed 2% | No |

The two overload runs differ in rate and in the other fixes, so they don't isolate the queue's part.

## The first second

A heavy run's first second had a p99 of 30 to 110 ms, and it followed bytes, not requests. I blamed the
five copies made before thinning starts, but thinning sooner (9285e9b) changed nothing. Tracing showed
turns of 16 ms in the first 100 ms, with page faults at addresses outside the warm heap: the main
thread filled the allocator's first segment, made before the warming, in 4 KiB pages. It now skips
that segment (d79a135), and at 400,000/s the first second has 9 to 17 ms. The generator's warm heap
also ignored payload sizes.

## Processor time

Cores a replica at 400,000/s, over 8 to 10 s. The two columns are from different hosts, and the second
had the faster disk, which means more and smaller syncs.

| Thread | At 45b9338 | After the first three changes below | Wake-ups a second |
|---|---|---|---|
| Replica | 0.61 | 0.62 | 4,100 |
| Apply | 0.58 | 0.47 | 1,500 |
| Log and mark | 0.21 | 0.23 | 6,000 |
| Checkpoint and flush | 0.20 | 0.16 | 200 |
| Fetch | 0.07 | 0.06 | 800 |

A wake-up costs about 30 us on this VM, so they alone take over 0.3 cores. Decrypting takes 0.12, as
OpenSSL 3.0 does not use VAES, and the replica thread's two copies of each payload take 0.08.

| Tried | Result | Kept |
|---|---|---|
| Encoding on the stack (28688f9), and hold IDs eight at a time (402c208) | `inventory_benchmark`, side by side: 603, 647, 682 ns against 681, 747, 813 | Yes |
| Old results go to a fetch thread without queueing behind apply (e9b1417) | Not isolated. Repeats are 1% of requests, so they weigh on the p99 | Yes |
| Pages of results begin at multiples of 128, so a look-up replaces a seek (95a4a10) | It finds 88% of them. Over a minute, 0.11 to 0.15 cores against 0.18: less than I hoped | Yes |
| A checkpoint's keys enter the memtable in order (7bd4f46) | `all-writes.toml` at 150,000/s: that thread took 0.054 cores against 0.078 | Yes |
| Under pressure, bodies wait up to 500 us for the next turn (c2e0612) | 0.08 cores less, and the same wait on a quiet host. On a busy one the p50s were 9.6, 9.0 and 16.4 ms against 8.6, 7.7 and 10.4 | No |
| The log's writer moves the mark too (d3589e7) | 0.08 cores less. p50 4.9 ms twice against 4.3 and 5.1, and 7.6 against 7.1 at 560,000/s. A lone request: no change | No |
| Streaming stores into the log's frames | 1.59 and 1.53 cores against 1.57 and 1.56 | No |
| Link-time optimisation | `inventory_benchmark`: 610, 641 ns against 633, 665 | No |

The rejected changes to bodies, the mark and the stores together gave 1.36 and 1.39 cores. So even
trading the wait for them would miss 1.2.

### A second try

Most of this work's own runs were lost in a shutdown. The single gains below are from its commit messages, and the comparisons were made again.

| Tried | Result | Kept |
|---|---|---|
| Intel's multi-buffer AES (264968e) | About 0.09 cores less, but only on some processors, with a second implementation and a choice at run time | No |
| Bodies wait up to 1 ms for a busy replica's next turn (2d6d986) | Without it, at 400,000/s: 1.60, 1.51, 1.56 cores against 1.53, 1.50, 1.50, and p99s of 28, 12, 19 against 15, 15, 19 | Yes |
| Entries six gaps apart under pressure, not three (0338181) | With three: 1.57, 1.56, 1.56 cores, and p99s of 27, 12, 17. The p50 was 1.5 ms lower in the two quiet rounds. At 560,000/s, neither change could be told from the noise | Yes |
| [Fewer checkpoints](log-footprint.md) | About 0.1 cores | Yes |
| The mark [carries a lone frame](mark-cost.md) | A lone request's p50: 1.27, 1.49, 1.34 ms against 1.64, 1.69, 1.91 | Yes |

All together, 95cc609 and 9c7c5e3 in turn:

| | 95cc609 | 9c7c5e3 |
|---|---|---|
| Cores at 400,000/s | 1.59, 1.58, 1.52 | 1.32, 1.39, 1.31 |
| p99 (ms) at 400,000/s | 19.8, 16.5, 18.3 | 11.3, 15.7, 17.5 |
| p99 at 500,000/s | 39.0, 20.0, 33.3 | 17.2, 33.0, 24.1 |
| p99 with five copies at 320,000/s | 12.5, 16.8, 22.1 | 28.7, 19.3, 23.7 |
| p99 of all writes at 380,000/s | 15.3, 156, 20.5 | 46.0, 14.1, 33.5 |
| p99 with 10,000 events at 400,000/s | Shed 10%, 23.4, 25.7 | 37.2, 15.9, shed 4% |

The saving in cores is clear, and the tails are not. Five copies were worse in all three pairs, which I did not follow up. Minute-long runs had p99s of
13 to 18 ms at 95cc609, and 20 to 24 at 9c7c5e3, but on different hosts.

## Clients that cannot batch

With 1,000 of them, the fifth second always had a p99 of 33 to 139 ms. The pool's hash table was reserved for bodies of 1 KiB, and grew just then. Its
look-ups also took a tenth of the replica's thread, in cache misses. Bodies now lie in a tree for each sender (167c419), and that second is like the others.
At 70,000/s the p99 went from 33, 101 and 47 ms to 14, 17 and 25. The first second still has 27 to 51.

The generator's `ppoll` on 1,000 sockets was replaced by `epoll` (cd95c9e), for 6.1 cores instead of 7.5. What is left in a replica is the kernel: a third of
its thread goes to sending, mostly to wake the receiver on the same machine. A second thread for sending was not tried.

## The stall

Of twelve runs of 60 to 70 s at 400,000/s, five fell behind for 10 s or more. Four began between the 52nd
and 56th second. Five groups at 200,000/s stalled in every run. I blamed a large compaction, the page cache
(one of three runs stalled with direct reads, and one of three without), the reads for repeats, and the
generator. [log-footprint.md](log-footprint.md) has the cause.

## A wiped follower

`wiped@400` deletes a replica's files, over 1 GiB, from the disk that all five share. It is mounted with `discard` and has no journal, so the
others' syncs took up to 175 ms while 960 MB were discarded. A scratch build renamed the folder instead:

| | Deleted | Renamed |
|---|---|---|
| p99 over 20 s (ms) | 123, 95, 121 | 22, 22, 21 |

So most of that miss is the deletion, which a replica on its own disk would not feel. The benchmark still deletes, since
that is the case as it was set. The rest is a second at 25 to 41 ms while the new replica lays out its log, and in two of the renamed runs one at 35 to 45 ms three seconds
later. Pacing the layout was not tried, as it would make every replica on its own disk rejoin later.

## The generator

With `json` at 600,000/s it needs 8 cores, a third of them to compress, and 16 clients allow only eight
threads. The case now has 32 clients. With 40 groups it had two threads for requests that all leave
alone, and Linux shared the cores by session, one for each of 200 replicas. Now it has more threads,
shares the replicas' session, and asks for short slices and, if privileged, a higher priority. As root,
its p99 lag is 2 to 4 ms at 20,000/s. At 40,000/s on a busy host it was 22 ms, which is still void.
`tessera demo` on two cores, beside two busy loops, had a lag of 1.4 to 1.5 ms in three runs.

Not measured: the highest rate without loss, and cutting an idle replica's 1.2%.
