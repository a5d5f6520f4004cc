# Checkpoints in step, and a reader that started too soon

**The problem.** [At 26fe230d](time-after-the-reader.md) five groups on one machine were valid only at 600,000 a second, which looked like a regression. Keepers stalled for 10 to 20 ms, and the first second of `rush.toml` seemed to have doubled. None of that was traced.

**The result.** Two causes are mended: all replicas saved their checkpoints at once, and a hiccup started the reader. On a quiet host five groups then answered 1,000,000 a second in one valid run, at a p99 of 26 ms. Six more were void, on hosts that withheld 1.3 cores or more.
**A request takes no less processor time than before, and every target of speed is still missed.**

Figures are from 32-core AMD Zen 3 virtual machines that ran nothing else. Five groups have their logs in memory, large datagrams and 17 threads in the generator. One group has 400,000 a second, one disk, 48 clients and 1,472-byte datagrams.
Runs took 4 to 8 s, and all passed their check. Waits are in ms. *Steal* is the cores that the host withheld. A machine's first run touches its memory for the first time, and was thrown away unless it is marked.

## There was no regression

| Five groups, in turn, with a steal of up to 4 | a5724fcb | 66795804 |
|---|---|---|
| 600,000: p50; p99 | 6.0 (a first run), 8.7; 23, 27 | 10.9, 9.4; 109, 45. Void, with the most steal |
| A replica's µs; the benchmark's | 7.2, 6.6; 11.4, 10.2 | 6.1, 6.2; 10.6, 10.5 |
| 1,000,000, all void: p50; p99 | 33, 16; 274, 156 | 19, 23; 155, 151 |
| A replica's µs; the benchmark's | 4.1, 3.9; 8.3, 8.7 | 4.2, 4.0; 8.8, 8.7 |

Batches already grow when processors are short: a body has 12 calls at 600,000, and 30 at 1,000,000. So the 27 cores at 600,000 were spare time, spent on short waits, and not the machine's limit.

## Where the time goes

| µs of all five replicas for a request, from `perf` | Five groups at 1,000,000 | Of that, the kernel | Its largest parts | One group |
|---|---|---|---|---|
| The protocol's threads | 8.9 | 3.3 | AES-GCM 1.7, copies 1.6, waking others 0.6, SHA-256 0.4 | 8.8 |
| Apply | 6.6 | 0.3 | Cache misses, in no function over 0.7 | 5.2 |
| The log and the mark | 3.4 | 1.9 | Copies 1.3 | 2.9 |
| Checkpoints and flushes | 1.6 | 0.4 | | 0.9 |
| The benchmark, with its clients | 8.8 | 2.5 | Copies 1.2, the cipher and the hash 1.2. No function of ours has over 0.25 | 8.1 |
| All | 29.3 | 8.4 | | 25.9 |

Half of `bodies_per_s` with twice the `entry_gap_us` took a replica only from 4.1 to 3.9 µs. So at the machine's limit the cost is for each byte and each request, and hardly for each datagram or wake-up.

## All checkpoints came at once

Seconds 1 and 4 of each run had three times the p99 of the others. The first checkpoints of a rush were spread by bytes, but none began within 3 s of the last one, which idle replicas take together.
The load began 2 s after the start, so all 25 saved at 1 s and again at 4 s. A real sale meets that too, if it opens soon after an idle checkpoint.
`pace::Rhythm` now counts that first gap from the end of the lull, and gives each replica another part of it.

| Five groups at 1,000,000, single runs on quiet hosts | p50; p99 | Each second's p99 | The generator's lag | A replica's µs; the benchmark's |
|---|---|---|---|---|
| Before, with the generator five steps of `nice` ahead | 14.6; 66 | 27, 66, 25, 37, 78 | 4 | 3.8; 10.3 |
| The same with the new rhythm, on another machine | 11.5; 28 | 20, 23, 26, 31, 23, 37 | 2 | 3.8; 10.0 |
| **The new rhythm alone** | 8.8; 26 | 16, 25, 20, 30, 20, 37 | 7 | 4.2; 8.7 |
| At 1,150,000, with the generator ahead and steps of 600 µs | 16.8; 42 | 35 to 51 | 3 | 3.4; 8.4 |

## The keepers' stalls

A scratch build logged long turns, syncs, repairs and waits for keepers. In four runs of one group there were two kinds of stall.
In one the disk takes 7 to 14 ms for a write and its sync. In the other one turn takes 5 ms, the reader starts, and 200 to 800 bodies are then fetched from peers and take up to 40 ms. Three runs of 8 s had five such storms. What makes that first turn long is not known. Some came near a checkpoint's end.

A thread that is 72% busy passes 90% for 20 ms after any hiccup of 4 ms. The reader then takes the socket over, and entries overtake their bodies. We suspect that it first waits for the core of the thread that woke it, but did not show that.
It now starts, and stops, only after three weighings in a row. A rush past one thread's capacity gets it 40 ms later.
In the one run that was traced since, at 400,000, it never started. That run's disk stalled, and its bursts of slow repairs had up to 185 bodies. The gain in the p99 is within the hosts' noise.

## Both changes, in turn with 66795804

This host was noisy, and the older build ran first in each round. **Only the validity and the µs mean much.**

| | 66795804 | With both |
|---|---|---|
| Five groups at 1,000,000, all void: steal; p99 | 8.0, 1.4, 1.3; shed, 154, 111 | 6.3, 2.9, 2.9; shed, 108, 106 |
| Their p50 | 97, 18, 17 | 82, 27, 26 |
| One group: steal; p50; p99 | 1.5, 1.8, 0.7; 10.4, 12.4, 9.0; 29, 29, 19 | 1.0, 0.4, 0.4; 9.9, 7.1, 8.8; 39, 19, 36 |
| A replica's µs; the benchmark's | 3.6 to 3.8; 9.7 to 9.9 | 3.8 to 3.9; 9.9 to 10.5 |
| At 600,000, once: steal; p50; p99 | 2.0; 24; 68 | 0.4; 15; 43 |
| `one-show.toml` at 1,500,000, once, void: steal; thousands answered | 3.7; 1,146 | 1.9; 1,246 |
| `rush.toml`, once: the first second's p99 | 45 | 32 |

A last machine ran only the new build. With a steal of 1.3, 2.5 and 2.1, five groups answered all of 1,000,000 at a p50 of 17 to 19 and a p99 of 141, 90 and 67, all void.
With 0.2, 0.5 and 1.2, one group had a p50 of 6.1, 7.6 and 9.9, and a p99 of 13.5, 18 and 21. A replica took 3.8 to 4.0 µs, and the benchmark 10.2 to 10.4.

The first second of `rush.toml` had 35 to 41 ms in four runs of 2 s, with or without the reader and the shorter gaps, and 74 in one of 8 s. That one had bursts of turns of 8 ms at 0.7 and 1.8 s, which are **still untraced**.

## Tried and left out

| Option | Result |
|---|---|
| The generator goes five steps of `nice` before the replicas | Every run was valid, up to 1,150,000. But it wakes more often, for 1.3 µs more, and it can starve the replicas, so it was [removed once before](independent-check-9.md) |
| `priority = 5` for all; checkpoints ten steps behind; all replicas' threads as batch work | No gain while the checkpoints were in step |
| `copies = "majority"`, for 3.0 copies in place of 3.5 | 3.75 µs against 3.8 |
| Extras are freed as soon as they are safe; statuses a quarter as often | Within 2% |
| The generator sleeps through its step, whatever arrives | Up to 1 µs less in the benchmark, and up to 1 ms more in the median. With five groups that run was void |
| Room comes back in a quarter of the time (`fade` in `Queue::find_pressure`) | After a hiccup the gaps are short again in 0.4 s, not 1.2. One group's p99 was 13, 21, 18 and 17 against 22, 39, 19 and 36, for 3% more processor time, and the simulator's scripts pass. But it always ran second, mostly with less steal, and another run had 25. It spends more on gaps and spares where hosts stall, and was not tried on separate machines. **Try this first** |

## What stands in the way

- **2,000,000 on one machine** needs 16 µs for a request, and it takes 29. The cipher, the hashes and the copies alone take about 8, and apply 6.6. At 1,000,000 the machine has two cores to spare, so a host that withholds them makes the run void.
- **A replica's 2 µs:** apply and checkpoints take 1.2 of it, and the cipher, hashes and copies 0.7, before any protocol or system call.
- **The benchmark's 5 µs:** the kernel takes 2.5 to 3.4, and the cipher, the hash and copies 1.2 to 1.7.
- **The p99 of 11 ms:** calm seconds have 8 to 10. The start and each slow sync end the group's room, and the gaps are then long for about a second.
- **On separate machines** past their capacity, 45,000 bodies a second drew 22,000 repairs, where the injected loss explains 2,300, and 50,000 further replies. Why the repairs are so many is not known.

## Wrong guesses

- **That the shorter gaps or the reader had cost five groups their rate.** The older build was no better.
- **That spreading the checkpoints by bytes had spread them.** Its test had a log so small that the least gap never applied.
