# Where a replica's processor time goes

**The problem.** At 400,000/s a replica used 1.3 to 1.4 cores against a target of 1.2, and passed 2 GB within a
minute. A lone request took over 1 ms, and five copies seemed to have got slower. [one-machine.md](one-machine.md)
has the earlier tries. Timings are from 32-core virtual machines that ran nothing else of ours, old and new in turn.
Profiles are from four shared cores at 170,000/s, so their shares are rough.

## By thread

Cores a replica in the last 35 s of a minute at 400,000/s, three runs each, from `/proc/PID/task/*/schedstat`.

| Thread | 0087780 | With this work | Wake-ups a second |
|---|---|---|---|
| Replica | 0.51, 0.52, 0.50 | 0.50, 0.51, 0.51 | 2,500 |
| Apply | 0.45, 0.44, 0.43 | 0.40, 0.40, 0.41 | 750 |
| Log and mark | 0.15, 0.14, 0.15 | 0.15, 0.16, 0.15 | 3,900 |
| Checkpoint, flush and compaction | 0.17, 0.18, 0.18 | 0.17, 0.18, 0.18 | 200 |
| Fetch | 0.13, 0.14, 0.12 | 0.12, 0.12, 0.12 | 1,600 |
| The busiest replica, whole run | 1.40, 1.43, 1.40 | 1.34, 1.36, 1.36 | |

In runs of 8 s, 0087780 took 1.34, 1.41 and 1.35 cores, and 03d4ae3, which has protocol changes too, 1.22, 1.31 and 1.28. No gain in the wait
could be told from the noise: at 500,000/s the p99s were 20, 32 and 19 ms before, and 27, 25 and 19 at 068613a.

The profile is flat. Only decryption stands out, at a quarter of the replica's thread. No function has 5% of apply.

## Options

| Tried | Result | Kept |
|---|---|---|
| `-O3` with link-time optimisation, everywhere | Four runs of 16 s: apply took 0.41 to 0.43 cores against 0.45 to 0.48. The other threads did not move | For apply's four modules only (4a1f838). The client's installed objects must suit any linker |
| Either flag alone | `inventory_benchmark` side by side, four rounds: means of 809 ns with neither, 825 with `-O3`, 799 at link time, 771 with both | No |
| Following a client's pages by look-ups (4e8dfa0) | Fetch, over a minute: 0.130, 0.128, 0.125 against 0.128, 0.135, 0.134 | Yes |
| With it, RocksDB's counters off and wider vectors for its checksums (a6d967b, 8a2e1e8) | Four runs of 16 s: fetch 0.089 to 0.101 against 0.104 to 0.107; checkpoint 0.054 to 0.060 against 0.060 to 0.065; flush 0.085 to 0.092 against 0.088 to 0.092. That build also turned the counters off for flushes | Yes, but for the flushes' counters |
| Linking RocksDB statically | About 0.015 cores less. Its security fixes would then need a new build of ours | No |
| libgcrypt's AES-GCM, in a loop by itself | 5.4 us against 8.4 for 20,000 bytes, and 0.21 against 0.41 for 100. By arithmetic 0.04 cores, for a second cryptographic library in every client | No |
| Writing a checkpoint to the memtable in pieces | Not built. It would save a buffer of about 100 MB and a copy, but a rewrite's flush between two pieces would save half a checkpoint | No |
| Packing purchase payloads into pages | Not built. It would remove most of RocksDB's keys, but an older replica could not read the snapshots | No |

### A third try

A profile at 400,000/s gave apply 33% of a replica, wake-ups and sleeps about 14%, decryption 9%, and the replica thread's copies 7%, the kernel's included.
RocksDB's CRC of blob records takes about 2%, as Debian builds it without the processor's instruction. Three changes to different threads were
timed together against 44ebe9e, in four pairs of 28 s. None was kept.

| Tried | Thread | Cores before | After |
|---|---|---|---|
| Prefetching the whole of the next body's commands | Apply | 0.382, 0.394, 0.409, 0.401 | 0.390, 0.389, 0.383, 0.401 |
| An old result waits for the replica's next turn | Replica | 0.469, 0.476, 0.494, 0.484 | 0.466, 0.473, 0.469, 0.492 |
| Compacting at 16 files instead of 8 | Compaction | 0.028, 0.030, 0.035, 0.029 | 0.017, 0.013, 0.013, 0.014 |
| All three | The busiest replica | 1.24, 1.26, 1.32, 1.28 | 1.24, 1.25, 1.23, 1.29 |

The last of the three is real but small, and partly just puts the work off. It would also double the files that a look-up may search.

## Memory

The write's buffer is now sized instead of doubled, and the results share the store's spare chunks (a6d967b). With no warm heap,
on four overloaded cores, the peaks were 1.21, 1.13 and 1.19 GB against 1.22, 1.16 and 1.25. Over a minute at 400,000/s they were
2.07, 1.97 and 2.04 against 2.01, 2.18 and 2.01, which shows nothing. The highest on each side came with a stall.

The allocator's segment headers showed a larger cause. Each thread that allocates at all takes a segment of 32 MiB from the warm
heap. Of 38 in use, about 15 were nearly empty, eight of them the fetch threads'. [They are now left cold](first-touch.md#threads-that-need-little).

## A lone request

In a scheduler and block trace, one request took 340 us to reach the disk and about 700 us in it. This machine's ext4 has no
journal, and then `fdatasync` also writes the file's inode, because its time changed. So a sync is three disk operations in a row,
not two, and the five logs and five marks share one queue. A program cannot turn that off. Mounting with `lazytime` might, and was not tried.
Applying a lone request on the replica's thread would save two wake-ups of some tens of microseconds, but apply may read the disk.

## Five copies

`five@320`, 95cc609 against 0087780. Two more pairs were spoilt by the host, which withheld its processors for 6 s in one run and over 100 s in two.

| | 95cc609 | 0087780 |
|---|---|---|
| p50 (ms) | 5.1, 5.0, 5.9 | 6.2, 6.2, 8.1 |
| p99 (ms) | 9.1, 8.7, 12.4 | 10.1, 12.1, 15.6 |
| Cores | 1.51, 1.48, 1.49 | 1.23, 1.25, 1.37 |

So they are slower, by 1 to 3 ms. That is about what the wider entry gap and the bodies' wait were known to cost, though I did not
take those out again to prove it. They save a sixth of the processor time, and stay.

## Wrong guesses

- **That seeks made old results expensive.** Avoiding them gained 3%. A fetch costs 170 us, and nearly every one is one read of the disk, two wake-ups and cold code.
- **That `inventory_benchmark` could judge link-time optimisation.** It shows 5%, within its noise, where a replica shows 10%.
- **That the minute's p99 had got worse.** 0087780 had 13 to 16 ms in five of six minutes. The sixth had 156, and one of the three with this work had 45. Their cause was not found.
