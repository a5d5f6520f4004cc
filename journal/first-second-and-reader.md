# The first second, a thread that reads, and shorter gaps

**The problem.** [At 201c0d9c](time-after-the-two-rules.md) one group at 400,000 a second had a p50 of 8.2 to 9.7 ms and a p99 of 23 to 29. The first second's p99 was 51 to 66, and nobody knew why.
Past the capacity the protocol's thread was full, at about 1,000,000 answers a second.

**The result.** The p50 is 5.9 to 6.7 and the p99 14 to 17. One show answers 1,400,000 a second. **Every target of speed is still missed,** and a request takes no less processor time than before.

Figures are from three idle 32-core AMD Zen 3 virtual machines, each with one disk. One group has 48 clients and 1,472-byte datagrams. Every run passed its check. Waits are in ms.
No older build ran in turn with these. Changes were switched off one by one in the same build, in single runs of 3 to 5 s, so a difference of a tenth means little.

| With all changes, and [the quicker apply](apply-in-place.md) | 201c0d9c, from its entry | Now | Target |
|---|---|---|---|
| 400,000 a second on disk, for 8 s: p50 | 8.2, 9.7 | 6.7\*, 6.0, 5.9 | 5.5 |
| p99 | 23, 29 | 15.2\*, 17.1, 14.0 | 11 |
| The first second's p99; that of the later ones | 51, 66; 12 to 24 | 29\*, 26, 26; 9 to 18 | |
| A replica's µs. The last run had no reader, as is now the rule at this rate | 3.7 | 4.6\*, 4.5, 4.3; 3.75 | 2 |
| The benchmark's µs | 8.6 | 10.1\*, 9.9, 9.3 | 5 |
| 500,000 on disk, for 5 s: p50; p99 | | 6.7; 18.9 | |
| 600,000 on disk, for 5 s: p50; p99 | 10.6, 26; 38, 57 | 9.7, 9.8; 28, 31 | 20 |
| Thousands answered of 1,200,000 or 1,300,000, logs in memory | 867, 868 | 1,083, 1,072, 1,105 | 1,200 |
| `one-show.toml`, offered 1,400,000; 1,600,000 | 893, 1,074 | 1,382\* (void), 1,395; 1,479 (void) | 1,500 |
| Five groups in memory, at 1,000,000; 1,200,000. All void. Thousands answered, and the p99 | 1,000 at 68 | 995 at 128\*, 1,000 at 99; 1,200 at 77 | 2,000 at 40 |
| A lone request: p50; p99 | 1.7; 2.8 | 1.7; 2.9 | |

A star marks the round in which the host withheld processors for 14 s. In these runs the reader began at 70% of a core. It now begins at 90%, and that build has not been timed.

| Where a call waits at 400,000 | Generator | Body | Trips | Entry | Log | Mark | Commit | Apply | Keeper |
|---|---|---|---|---|---|---|---|---|---|
| The typical one before | 0.2 | 1.8 | 0.6 | 1.2 | 1.9 | 0.9 | 0.3 | 1.1 | 0.2 |
| Now | 0.2 | 1.0 | 0.7 | 0.5 | 1.7 | 0.9 | 0.2 | 0.6 | 0.2 |
| The slowest 1% now | 0.6 | 3.5 | 1.4 | 1.9 | 2.4 | 0.9 | 0.7 | 2.0 | 5.3 |

## The first second: the table of descriptors

A scratch build logged each long turn of a thread, with its processor time, page faults and context switches. In every run of one group the generator's first turn took 22 to 27 ms.
It had 1 or 2 ms of processor time, one fault, and **one voluntary switch.** So it slept in the kernel.

A client opens a socket for a moment, to ask for a route's MTU. With 48 clients and five threads those were descriptors 63 to 65. The kernel's table has 64 places, and to double it in a process with threads it waits for an RCU grace period.
Every thread that wants a descriptor waits too. With 39c81843's eight threads the table would have grown before the load began, which would explain why that build's first second was better.

The program now grows the table before its first thread. That also serves a gateway, whose connections would double it eight times in a rush, and a replica, whose log opens a file for each segment.

| One build, in turn | The first second's p99 | The slowest 1% wait in the generator for |
|---|---|---|
| The table grows when it must | 63 | 12.3 |
| It has grown before | 47 | 1.5 |
| With the shorter gaps too | 27 | 1.1 |

**What is left** is the first 50 to 100 ms. Threads then get half of the time that their turns take, on a machine with idle cores, so the kernel has put two on one core.
We suspect that it passes over a sleeping virtual processor, which the host has descheduled, but did not test that. All five replicas also keep every payload until the leader has seen the rate.
The queue that this leaves ends the group's room, and for the next half second the gaps are at their longest, and calls wait 12 ms.

## Gaps

| At 400,000, by settings alone | p50 | A replica's µs | The benchmark's |
|---|---|---|---|
| Bodies 3 ms apart, entries 1.8 | 8.0 | 4.2 | 8.2 |
| Entries 0.9 | 7.7 | 4.4 | 8.4 |
| Bodies 1.7, entries 0.9 | 6.0 | 4.5 | 9.1 |
| Bodies 1.7, entries 0.5, and bodies wait 0.3 in the socket in place of 1 | 5.7 | 4.6 | 9.1 |
| By the new rule, on another machine and without the reader: off; on | 8.1; 6.8 | 3.6; 3.7 | 8.7; 8.8 |

[The earlier finding](two-rules-of-pace.md#real-machines) that a third gains nothing over a half came from a busy host. Room now shortens the gaps to a quarter, but only while the mean body keeps 12 KiB.
So a moderate load, whose bodies hold a few calls, pays nothing. The quorum's mean delay takes the gain back, since it shows a lack of processors, which the least wait of a period does not: it is 0.16 ms on an idle machine, and 0.6 to 1.8 with five groups on it.

## The reader

| `one-show.toml`, overloaded | Thousands answered | % of a core: the protocol's thread; the reader |
|---|---|---|
| No reader | 904 | |
| It hands over opened datagrams (31573751) | 1,152 to 1,260 | 95; 73 |
| It hands over each body's pieces, joined and checked (7f7e47a2) | 1,382 to 1,479 | 76 to 83; 86 to 88 |

The first design left the protocol's thread full. That still made the copy and both checks, and now from another core's cache. At 400,000 it went from 77% only to 69%, beside a reader at 36%.
In the second the reader fills a `bodies::Content` by itself, and the pool adopts that. The class is the one that the pool uses, so there is one implementation of the checks. The simulator delivers single pieces, and a test shows that bundles have the same effect.

The reader is no gain below the capacity. At 400,000 and 600,000 the waits were the same with and without it, and it cost 0.5 to 0.8 µs a request. So it reads only while the protocol's thread would be full, and a lone request never meets it.
On the on-sale it gains 5% (1,023,000 to about 1,080,000), because apply is then 94% busy.

Fetching the next piece's place into the cache gave 3.70 µs against 3.87, and nothing in an overload. It is within the noise.

## Checkpoints

With five groups the generator fell behind from the moment when the replicas saved their first checkpoints, a dozen or more within 0.4 s. Their periods differed by sixteenths, but a save takes a fifth of a period.
The first checkpoints of a rush are now spread over two thirds of a period. That was not timed by itself, and the five groups are still void.

## What stands in the way

- **The median:** the log and the mark take 2.6 of 5.9 ms. The five logs share one virtual disk with one queue, where 340 KB take 0.6 to 0.7 ms to write, and a flush 0.4. With logs in memory the two take 0.7.
- **The p99:** the first 100 ms are over 1% of a run of 8 s. Quiet later seconds have 9 to 11, and those with checkpoints up to 18. In some a keeper stalls for 10 to 20 ms, which we did not trace.
- **600,000 on disk** writes 2.2 GB/s to that disk. The syncs then take 5 ms, and later seconds have a p99 of 15 to 24.
- **A group's rate:** apply. **One show's:** the reader, and then the machine, since the benchmark takes 12 cores.
- **Five groups** take 3.5 to 4 µs in each replica and 8 in the benchmark, so 1,200,000 a second fill 30 cores. Their generator is also uneven: 50 clients on 15 threads leave some with four, which cannot keep up on half a core. `--threads 17` or 25 was not tried.
- **Processor time** has no large part left. In a profile of one show on Zen 5, the benchmark's own code takes 2.9 µs in functions of under 0.2 each, and the kernel 1.8.

## Not built

- **A mark that carries the entries.** It would take 0.9 ms off the path, but adds a sixth to the bytes of the disk that is the limit here, and needs a new layout and erasure in the marks folder.
- **Writing payloads before their entry.** With entries 0.5 ms apart the writer is never idle, so there is no burst left to spread. A payload's record would also lack the index by which it is trimmed.
- **Wider AES.** The library has no 256-bit code for Zen 3, and we do not write our own cipher.

## Wrong guesses

- **That the first second was the first touch of memory, or too few threads in the generator.** The slow turns had a few page faults at most.
- **That opening datagrams on another thread would halve the protocol's work.** Moving the bytes between cores cost most of what it saved.
- **That a thread 73% busy has slack.** One of the generator's fell 60 ms behind in a quiet run. It now takes a thread for each 70,000 a second in place of 85,000, which costs 0.5 to 1 µs a request.
