# From the socket to the disk

**The problem.** At 400,000 requests a second, with 48 clients and 1,472-byte datagrams, a replica of 620845a took 3.7 to 4.0 µs for a request.
The target was 1.9. A replica touched each byte six times, so we set out to open a datagram straight into the log's buffer.

**The result.** On the idle machine it took 3.4 to 3.6 µs at the old pace, so the target is missed. The cipher and a parity gained most. The copies were the smaller part, and two remain.

Figures are nanoseconds of one replica's time for a request, from 3 s of `perf` in runs of `onsale.toml`. There were two AMD machines of 32 cores.
The *busy* one has AVX-512, and its totals drift by a quarter with its other work. The *idle* one has no AVX-512.

## Where the time goes

On the idle machine, with all the changes below, logs on disk, and two runs at each pace. The profiler was running.

| Work | 8,000 bodies a second, `entry_gap_us` 300 | 20,000 and 100 | Could it go? |
|---|---|---|---|
| AES-GCM | 340 | 370 | Only with a cipher that uses 256-bit AES instructions |
| Receiving | 180 | 260 | No |
| SHA-256 of cores and parcels | 100 | 115 | No: a client could make replicas differ |
| Copies, to the pool and the log | 165 | 170 | About 100 |
| XXH3 of extras, and of frames | 30, 70 | 30, 70 | About 45 |
| Sending, sleeping and waking | 345 | 460 | With fewer rounds |
| The rest of the protocol thread | 440 | 620 | In part |
| The log's two threads, without XXH3 | 355 | 520 | With fewer rounds |
| Apply | 1,540 | 1,670 | |
| Checkpoints | 260 | 260 | |

The first three rows and one copy with its checksum make a floor of about 750 for this path, against 2,020 now. With apply and checkpoints as they were, even that floor gives 2.55 µs.

## What each change gained by itself

| Change | Gain | Measured |
|---|---|---|
| `vzeroupper` after XXH3 | Not measured here, since both machines are AMD's. `xgetbv` showed that XXH3 leaves the upper halves in use. An outside reviewer (a model) measured about 1,000 on Intel | |
| intel-ipsec-mb for AES-GCM | Cryptography from 671 to 241. A datagram of 1,420 bytes takes 112 ns, from 649, and one of 64 takes 34, from 276 | Busy, one pair. It gains less without AVX-512 |
| No atomic counts or tree searches for each piece, and the next piece's place is prefetched | Those functions from about 190 to 90 | Busy, two runs. The thread's total hid it in its noise |
| A parity with each large body | The protocol thread from 1,850 and 1,834 to 1,576 and 1,623. The replica from 3.87 and 4.03 µs to 3.44 and 3.60 | Idle, two pairs |
| Neighbouring datagrams go to the kernel as one stretch | A client's copy into the kernel from 1.9% of the generator's time to 1.0%, or about 100 ns | Busy, one pair |

intel-ipsec-mb writes a global error code in each call. Three threads that did nothing but decrypt took twice as long as one alone, which is still under half of OpenSSL's time.
Debian builds it without support for processors that lack AES instructions, so those need the build with OpenSSL.
Its SHA-256 of many buffers takes 1,884 ns for each 1,000 bytes with 2 buffers, 528 with 8 and 293 with 16, against OpenSSL's 698. That suits a client's payloads, but a replica has too few cores of bodies at once.

### The parity

Without the workload's 1% loss, the protocol thread fell from 1,321 to 1,048. A body has up to 37 datagrams, so a replica asked for a repair of a quarter of all bodies.
Each repair is two sends and two wake-ups, and often a write of the log of its own.

A sender now adds the XOR of the pieces that each receiver gets. Repairs fell from 1,775 a second to 310, for 3% more bytes in.
The parity goes before the last piece, because that one is shorter and ends a segmented send.
Bodies of under 16 pieces have none. With a limit of 8, at 20,000 bodies a second, repairs fell from 1,120 a second to 230 and the thread by 80, but bytes rose by another 4.6%, and bytes are scarce on real links.

A network that loses nothing pays those bytes too. Senders are not told of losses, and telling them would be one more controller.

The change moved the simulator's timing. `FarSiteMisses`, which searches 150 seeds for a known miss that takes one run in 60, then found none. That is no proof of a cure.

## Tried and left out

| Option | Result |
|---|---|
| Decrypt straight into the pool | Not built. The copy that it saves takes 9 on the busy machine. The cost is in the cold buffer, which the cipher would have to write instead |
| Write the log from the pool's buffers | A build that simply skipped that copy and its checksum gained 145, or 4%, in one run. A real one gains less, since it pins more pages, and direct writes need a new layout of frames. This is the next step |
| Let the writer's thread make that copy | It moved 135 off the protocol thread, and put 156 on the writer's |
| Read four slots at a time, and free extras after 5 ms, so that buffers stay in the cache | No gain: 1,639 |
| Copies that bypass the cache | No gain |

## Slow writes

We timed every disk call of five replicas on the idle machine, at 20,000 bodies a second. They write 1.4 GB/s to one virtual disk. No call of the log took over 10 ms.
Segments are laid out at the start and recycled, so none is created or deleted in a sale.

| Call, in the quietest of three runs | p50, p99 (µs) |
|---|---|
| A frame's write, about 290 KB | 393, 1,364. While some replica writes a checkpoint, 466, 1,649. Otherwise 363, 1,028 |
| Its sync | 325, 1,429 |
| The mark's write, 4 KiB | 278, 1,267 |
| Its sync | 357, 1,562 |

So a call mostly waits for the disk's other work, whatever its size. What counts is how many come in a row.

| Variant | Requests' p50 (ms) | p99 |
|---|---|---|
| As it is | 7.0, 8.1, 6.2 | 19.6, 21.4, 13.0 |
| `RWF_DSYNC` in place of `fdatasync` | 7.3, 6.3 | 15.2, 17.4 |
| Checkpoints rest three times as long as they write | 7.7, 6.3 | 16.8, 11.4 |
| The same, in pieces of 128 KiB | 6.6, 6.3 | 13.0, 15.9 |
| No mark (unsafe) | 5.1, 5.2, 5.0 | 11.7, 10.7, 11.6 |
| At 650,000 a second: as it is; no mark | 12.4; 8.8 | 53; 28 |

The host was contended in the four runs with a p50 of 7 or more. Only the mark's cost stands clear of that noise.

**Logging a body while it is ordered** was not built. The entry would still need its own four calls, and a frame's bytes add only 0.1 ms to them.

### Why the mark stays on the path

Suppose that a replica may acknowledge a frame before a later write of the mark has covered it. After a power cut it finds that frame broken.
It cannot tell a torn write, of which it told nobody, from damage to a frame that it has acknowledged.

- If it takes the frame for torn, [probation](proof-in-memory.md) covers one such disk, but not two. C, D and E confirm a sale, and all lose power. The last frames of C and D are damaged, and E is away.
  A to D then sell the seat again. Today C and D rejoin, and the group waits. A group of one would lose the sale with one damaged frame.
- If it takes the frame for damaged, an ordinary power cut under load makes most replicas rejoin, and the group stops.

Writing the mark beside the frame has the same two choices. Only a mark that carries the frame avoids them, and that doubles the disk's bytes. So we kept the mark, at 1.2 ms of the median on this disk.

## Wrong guesses

- **That copies were the cost.** Injected loss cost more than all the copies and checksums together.
- **That the two machines were alike.** Both call themselves AMD EPYC. The cipher takes 115 on one and 340 on the other, which we learnt only from the last profile.
- **That reference counts were slow.** The profile blamed them for 60, but the atomic instruction was waiting for the piece's bytes to reach a cold buffer.
