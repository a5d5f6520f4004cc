# Bytes and wake-ups

**The problem.** At 400,000 requests a second a replica took 3.6 µs for a request, and the benchmark with its clients 9.8. The targets were 2 and 5.
Five groups could not be measured at 1,000,000 a second, because the generator fell behind. The mark's sync took 0.6 ms of the median wait.

**The result.** Both targets are missed. The benchmark takes 7.3 µs and a replica 3.2. An overloaded group answers 8% more. Five groups answer all of 1,000,000 a second, but only one run of three was valid. The mark stays.

| Three runs of 4 s, in turn. All passed their check | 56d6e295 | add459af |
|---|---|---|
| At 400,000 a second, on disk: the benchmark's µs | 10.4, 10.5, 10.5 | 7.3, 7.3, 7.5 |
| A replica's µs | 3.39, 3.35, 3.38 | 3.17, 3.06, 3.26 |
| p50; p99, in ms | 8.4, 8.4, 8.8; 20, 30, 22 | 7.9, 11.9, 9.4; 16, 64, 20 |
| Thousands answered of 1,200,000, logs in memory | 825, 832, 864 | 920, 879, 931 |
| Five groups at 1,000,000, logs in memory: p50; p99 | 18, 13, 13; 173, 94, 116 | 9.4, 9.1, 8.5; 35, 44, 26 |
| The p99 of their generator's lag | 153, 79, 98: void | 15, 15: void. 8.9: valid |
| Five groups at 1,300,000, 1,500,000 and 1,700,000, one run each: thousands answered | | 1,299, 1,370, 1,526. All void |

The host withheld processors for 15 s in the round with 11.9 and 64. At the last rate the 25 replicas took 23 cores and the benchmark 10, so the machine was full. 2,000,000 would need 41.

Figures are from an idle 32-core AMD Zen 3 machine, with `onsale.toml` on one group, 48 clients and 1,472-byte datagrams, unless others are named. Profiles are nanoseconds for a request, from 3 s of `perf`.

## The client and the generator

| Work | Before, 8 threads | Without the paired hashing, 4 threads | After all, 5 threads |
|---|---|---|---|
| Going to sleep and waking (`finish_task_switch`) | 1,064 | 242 | 451 |
| The kernel's copies of what is sent | 594 | 719 | 593 |
| The rest of the kernel | 2,080 | 1,540 | 1,660 |
| SHA-256 and AES-GCM | 1,513 | 1,287 | 1,060 |
| The C library, mostly copies | 754 | 452 | 411 |
| The allocator | 303 | 245 | 211 |
| Our own code | 3,259 | 3,031 | 2,637 |
| All | 9,800 | 7,730 | 7,240 |

| Change | Commit | What it gained by itself |
|---|---|---|
| SHA-256 without an allocated context | 8b3afc56 | 802 to 690 for a kilobyte, in a loop |
| A thread has one buffer for bodies and one for datagrams. A flight keeps only its core, and gathers the payloads from its calls if it must resend them | 17cefdbf | `memmove` from 571 to 373, and the allocator 58 |
| A thread's clients share a draw | fb7a21ba | The kernel's generator from 139 to 44, and the system calls with it |
| Fewer moves of a call, larger blocks in the backlog, and the benchmark's tables | 58ac04a3, c0bd5bbc | About 200, spread over a dozen functions |
| All of those, with 8 threads | | 10.3, 10.7 and 10.8 µs to 9.5, 9.5 and 9.6, in turn, on a contended host |
| 85,000 requests a second for a thread, not 50,000 | 180e8e6f | With 8 threads 9.5 to 9.6 µs, with 4 7.1 to 7.4, and with 3 6.4 to 6.9. Three fell behind in two runs of three |
| Two payloads are hashed in step | 8ebaf99a | 690 to 394 in a loop. In the benchmark 7.6, 7.7 and 7.7 µs to 7.3, 7.3 and 7.5. On Intel's Ice Lake it gains nothing |
| A busy `Client` takes calls in steps of 250 µs | 5b64615c | `submit` from 11 to 13 µs to 0.5 to 1.7, and the client's thread from 9 to 27 to 4 to 7. That was at 20,000 calls a second to a silent group, on a crowded machine. The benchmark does not use that class |

A payload is now read from cold memory once, by the hash. The two copies, the checksum and the cipher that follow find it in the cache. The kernel still copies it for each keeper.

**What stands in the way of 5 µs.** The cipher, the hash and the kernel take about 3.8, and writing a new payload into cold memory about 0.3. Our own code takes 2.6, and has no function over 0.2.
The cipher uses 128-bit instructions, since intel-ipsec-mb 1.3 has no code for the 256-bit ones that Zen 3 has.

## The replica

Before: the protocol's thread 1,740, apply 1,280, the log's two threads 440, and checkpoints 230. AES-GCM takes 305 of that, all copies 281, and the kernel 1,080.

| Change | Commit | What it gained by itself |
|---|---|---|
| The log's writer copies an extra from the pool's buffer into the frame, and the protocol's thread no longer does | ee7fb365 | An overloaded group answered 920, 879 and 931 thousand a second, against 829, 823 and 833 |
| A turn that only has news of a sync or an answer does not first read the bodies | f3657b57 | Nothing, so it was reverted. The median was 7.9, 11.9 and 9.4 ms with it, and 7.6, 9.3 and 8.4 without. Those runs also lacked the paired hashing |

The protocol's thread is now the ceiling. With `one-show.toml` at 814,000 answers a second all five were full, while apply and the log's writers were under a third busy.
The next step is to receive and decrypt bodies on a thread of their own.

### What was not built

**Writing the log straight from the pool's buffers.** A direct write needs each buffer to lie in memory as it will lie in its blocks, and a body's place in the log is not known when its first datagram is opened.
So each extra would begin on a block, which takes a new kind of record. At 4 KiB that adds 5 to 10% to the disk's bytes, for bodies of 20 to 40 KB.
[A build that skipped the copy and its checksum](one-pass.md) gained 145 ns, which bounds the gain at 4%. The disk's bytes cost more than that.

**Letting the thread that finishes a step send its result.** The program that only makes the design's datagrams and syncs had a median of 4.9 ms so, and 5.0 with all sends through one thread. The mark's sync cost it 1.0.
What an acknowledgement says depends on the term and on truncations since the write, so the log's thread would have to take a lock on the whole replica, and wait for any turn under way.
The apply thread bounds the rate, and sending would add to its work.

### Why the log's stage takes 2 ms

An entry releases all the bytes that gathered since the one before, on five replicas at once, and here they share a disk. At a gap of 3.6 ms that is 5 MB.
The same bare program has a median of 4.3, 4.9 and 7.5 ms with entries 0.3, 1 and 3 ms apart. Waiting for the entry explains half of each longer gap, which leaves 0.25 and 1.85 ms for the bursts at the disk and at apply.
Shorter gaps give little of it back to a replica, which has two syncs: with `entry_gap_us` at 50, one run's log took 1.7 ms as before, and its mark 0.9 in place of 0.6. Its median was 6.8, for 3.8 µs a request.

## The mark's sync stays on the path

[one-pass](one-pass.md#why-the-mark-stays-on-the-path) shows that a start cannot tell a torn frame from a damaged one without it. We looked again for a way round, and found none that keeps the promise.

A replica that acknowledges frame N must be able to say after any crash that N was once whole. Only something that is written *after* N is durable can show that. Anything written beside N may reach the disk when N does not.

| Option | What breaks |
|---|---|
| The mark is written beside the frame, or shares its sync | A power cut can leave the mark ahead of a torn frame, on all five at once. That looks like damage, so all rejoin and the group stops |
| The same, but such a mark only says "N is under way" | C, D and E confirm a sale and lose power. Frame N is damaged on C and D, or their data folders go back by that frame, and E is away. A to D take N for torn, and sell the seat again. Today C and D rejoin |
| The same, and a replica that finds N broken counts as one that may have had it | That is safe. But under load all five write the same entry together, so an ordinary power cut leaves two or more in doubt, and the group waits for all five where four now do |
| The proof in memory records the sync | It covers a killed process, but not a power cut, which is the case in question |
| The blocks show whether they are old or damaged | A folder that goes back by one frame, or a lost write, leaves exactly the old blocks |
| The mark carries the entries, as it carries a small frame, and extras follow in frames that it need not cover | This one is safe, and was not built. It writes about 150 bytes of each request twice, 60 MB/s into the marks folder. Purchases' payloads would lie there until overwritten, which erasure must then reach. It needs a new layout of the mark |

## Wrong guesses

- **That the client's passes over a payload were its cost.** Removing the cold ones gained a tenth. Its threads' sleep cost a quarter.
- **That hashing side by side gains nothing without AVX-512.** [The first attempt](pace-and-wait.md) let the library choose, and its eight lanes for AVX2 take 720 ns, against 394 for two lanes of SHA instructions.
- **That `std::ranges::copy` is `memmove`.** For constant bytes GCC 12 copies them one by one. The writer's new copy was first written with it.
