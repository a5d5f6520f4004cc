# What a restart costs the others

All runs are from one 32-core virtual machine with one disk, shared with builds and other benchmarks
at load averages of 15 to 70. Most carried a temporary trace, with a line every 100 ms from each replica
and client. "Before" is 45b9338.

## Why rolling restarts shed calls

In a run that shed 35,489 calls, the disk was slow for 2 s and every answer took 35 to 60 ms. One client:

| Second | Window | Round trip | Queued calls |
|---|---|---|---|
| 11.5 | 1,024 KiB | 5 ms | 3 |
| 12.7 | 339 KiB | 51 ms | 29 |
| 13.4 | 100 KiB | 60 ms | 1,598 |
| 13.7 | 91 KiB | 37 ms | 2,483, and shedding |
| 14.4 | 47 KiB | 48 ms | 1,126 |

The group's rate halved and its round trip stayed, so the delay was no queue. Any delay over 25 ms
does this, with no restart at all. A restart only makes one likelier.

| Option | Result |
|---|---|
| Let the window ignore up to 100 ms | Not built. Every overload would then have that queue |
| A floor for the window, of the earlier rate times the round trip | Not built. With headroom it feeds itself up to its cap |
| An allowance at the earlier rate, credited at each answer | 512 calls failed on one simulator seed of three: with one large body in flight, answers are too far apart |
| The same, credited by time, with the rate proved in periods when the window did not throttle | Passed the simulator, but 5 of 6 real runs shed, as did 5 of 6 before, at loads of 31 to 67. Of the two that I traced, one client had never had such a period, and in the other all processes stalled for up to 170 ms |
| The same, proved by answered bytes whenever the queue empties after 500 ms without shedding (**chosen**) | Below |

| Test | Before | After |
|---|---|---|
| `sim.Seeds/Restarts.AllFiveInTurn`, with syncs of 10 to 20 ms: failed attempts, retries included | 148,000 to 174,000 | 0 |
| 100,000/s on tmpfs, three followers' syncs 20 ms slower for 3.5 s: calls shed | 207,461 and 211,183 | 0 and 0 (the fourth option) |
| `scripts/bench-restarts`, eight runs each in turn, at loads of 30 to 46: calls shed | 71,379, 752, and 0 in six | 0 in all |

Two in eight against none proves little alone. The first two rows are the evidence. The chosen option
was not run at loads above 46.

**The price.** A group that really loses capacity, or is overloaded from within an eighth of it, queues
up to 200 ms of the earlier rate for 5 s before the window acts alone. `channel.Allowances` bounds that.
A first draft of that test ran in the simulator and failed with and without the allowance, because the
simulator's clients retry shed writes in a storm.

## What a returning replica did to the others

**It read its log 64 MiB at a time**, and laid out a new one 4 MiB at a time. Four processes that each
wrote and synced 256 KiB every 1.5 ms saw this, in three rounds:

| Beside them | Their p50 (ms) | Their p99 (ms) | It took (s) |
|---|---|---|---|
| Nothing | 0.3 to 0.5 | 1.9 to 4.6 | |
| Reading 640 MiB, 32 MiB at a time | 7.8 to 12.4 | 13.5 to 28 | 0.20 to 0.27 |
| 1 MiB at a time (**chosen**) | 0.8 to 1.1 | 2.4 to 4.0 | 0.33 to 0.36 |
| 256 KiB at a time | 0.5 to 0.9 | 3.2 to 9.3 | 0.65 to 0.86 |
| Writing 1 GiB, 4 MiB at a time | 1.9 to 3.7 | 5.9 to 8.6 | 0.40 to 0.57 |
| 1 MiB at a time (**chosen**) | 0.8 to 1.1 | 3.3 to 4.1 | 0.57 to 0.61 |
| The same, with a sync after each | 0.5 to 0.7 | 1.6 to 3.9 | 0.75 to 1.08 |

**It was a standby while it replayed**, for 0.5 to 2 s. Its neighbour's late replies then waited for a
probe: 53 and 62 ms on two simulator seeds of three, and now under 35 on all.

**A replica could take itself for crowded**, and keep 50 payloads to the others' 450 for seconds.
Statuses were timed by the clock at the start of the turn, so one long turn made an empty path look
quicker than it is. Each now gets its own time. That cause is from reading the code; the later traces
that I read have even shares.

### The p99 after a kill or a wipe is not shown to hold

At 300,000/s and up the neighbours decided every run, and most shed calls whether or not a fault had
struck. These are the runs in which the load could be carried. A figure is one second's p99 in ms.

| Run | Fourth second after each kill |
|---|---|
| Before, 250,000/s on tmpfs | 7, 9, 7 |
| Before, 250,000/s on the disk | 24, 13, 45, 23 |
| Before, 200,000/s on the disk, twice | 17, 30, 41, 14, 20; and 3, 5, 13, 33, 9 |
| After, the same | 20, 6, 14, 6, 90; and 37, 17, 13, 17, 23 |

On tmpfs the target held even before, which points to the shared disk. On the disk the noise hides any
gain. `kills@100` at a load of 46 shed nothing in 20 kills, but its p99 was 37 ms before the first.

| Wiped follower | Before the wipe | The wipe's second | The next three |
|---|---|---|---|
| Before, 250,000/s | 11 to 18 | 70 | 27, 22, 15 |
| Before, 200,000/s, twice | Both shed calls | | |
| After, 200,000/s | 5 to 22 | 180 | 11, 15, 8 |
| After, again | 5 to 70 | 70 | 28, 33, 33 |

In the wipe's second the replica is not yet running. The benchmark is deleting its 1 GiB log from the
disk that the other four use, and in the trace their syncs stall then. No run fetched a snapshot.

## Wrong guesses

| Guess | Finding |
|---|---|
| RocksDB's low-priority flushes starve | Checkpoints went on during the spell that shed, and a log of 1 GiB was far from full |
| Readiness comes too early | It came with up to 450 entries to replay, which took under 100 ms more |
| A returning replica gets reply duty too soon | It sent no reply until it had replayed |
| Warming 1.75 GiB stalls the machine | It takes 0.7 to 4.6 s, and other threads woke at most 3 ms late |
| Fetching entries at 500 MB/s hurts the sources | Their commits kept pace |

## Details that the manual leaves out

As they stood at 66795804.

- *Restart a group.* To move only the leadership, run `tessera hand-over --group 0 --to 3`. Sales pause meanwhile, for about 1.5 s if that
  replica is 250 ms away. The command gives up on a replica whose disk is much slower than the others'.
