# Which cores the threads run on

**The problem.** On 4-core virtual machines the replica's thread waited for a core 30 to 40% of the time, while a third of the machine was idle.
A profile by core showed why. The network's interrupts and their kernel workers are tied to two cores, and the kernel packs woken threads onto cores that are already awake.
A hot thread there, 15 steps of `nice` ahead, holds up everything that arrives.

Placed by hand, one group at 350,000/s, one run each:

| The replica's thread and apply | p50 | p99 (ms) |
|---|---|---|
| Anywhere | 17.3 | 34.0 |
| Each on one of the two quiet cores | 15.5, 15.3 | 30.8, 31.7 |
| Both on either quiet core | 17.6 | 35.7 |
| Each on one of the two that take interrupts | 36.4 | 10% shed |

So a fixed choice of cores could be far worse than none, and `host/server/pinning` reads `/proc/interrupts` each second. It lets go when other processes use the machine,
since a second replica would choose the same cores, and it begins only under load, since an idle machine's counts say nothing.

Three groups at 300,000/s each, [switched by the second](stages.md#the-second-attempt). Each row is against the others of its own run.

| Change | Before: p50, p99 | After | Kept |
|---|---|---|---|
| Pinning, three runs | 31.5, 57; 25.4, 48; 26.6, 51 | 26.6, 51; 22.1, 43; 23.1, 45 | Yes |
| Only one of the two pinned | 23.1, 47 | The replica's: 24.5, 46. Apply: 28.9, 53 | No |
| The log's threads on the quiet cores, or on the busiest | 23.1, 47 | 24.9, 49; 23.8, 49 | No |
| 5 steps of `nice`, not 15. The tunnel has 10 | 24.8, 52 | 23.3, 47 | Yes |
| None, two runs | 23.1, 45; 24.8, 52 | 22.4, 41; 26.2, 59 | No |
| The log's two threads in real time, two runs | 23.1, 45; 23.3, 47 | 21.8, 43; 21.8, 44 | Yes |
| Short time slices for them instead | 23.3, 47 | 24.1, 49 | No |
| The replica's thread in real time too; and apply | 23.1, 45 | 26.9, 71; 33.4, 89 | No: they starve the tunnel |
| Background threads as batch work | 21.8, 44 | 22.3, 43 | No |

**A wrong guess.** More priority had looked like a gain in one pair of runs. A request waits for the network as much as for our threads, so putting them ahead of it only moves the wait.
