# A restart under load, and a sale with many events

**The problem.** At 400,000/s the p99 was not back under 20 ms in the fourth second after 6 of 20 leader kills, and memory reached
2.7 GB. With 10,000 events the p99 was 37 to 48 ms. Timings are from 32-core virtual machines that ran nothing else of ours,
old and new in turn, and every run passed the check. A scratch build logged slow turns, jobs and fetches, beside samples of
`/proc/diskstats` and each thread's processor time.

## Where a restart's time went

The victim took up to 4 s to recover, most of it on one thread that replayed the events' journals, and up to 3 s more to apply
what it had missed. So its log was read just in the fourth second, and the next kill often found it still behind.

| Option | Recovery (s) | The second second's p99 (ms) | Kept |
|---|---|---|---|
| Before, 24 kills | 0.6 to 2.8 | 19 to 59, median 25 | |
| Events on up to six threads, with the log read beside the verifying (890f237), the same 24 | 0.4 to 1.0 | 24 to 47, median 35 | No |
| Before, 15 kills | 0.6 to 2.0 | 18 to 45, median 23 | |
| The same threads, and the log after the verifying (9000166), the same 15 | 0.4 to 1.3 | 18 to 39, median 25 | Yes |

Two bulk readers at once hold up the syncs of the other replicas on the disk. On a disk of its own the first option would be the better
one. Six threads is a first choice, and no other number was measured. The inventory still has no threads: its host lends them.

| `kills@400`, three pairs | 3e3c101 | 886fd55 |
|---|---|---|
| Median recovery (s) | 3.0, 2.3, 2.7 | 1.2, 1.3, 1.2 |
| Longest time from start to ready (s) | 7.8, 5.5, 6.8 | 4.0, 4.5, 2.9 |
| Peak memory (GB) | 2.46, 2.47, 2.42 | 2.23, 2.23, 2.21 |
| Kills whose fourth second had a p99 of 20 ms or more | 6, 1, 1 | 1, 8, 2 |
| The same for the fifth second | 7, 5, 5 | 1, 8, 1 |
| Shed | None | 0.4% in the second run |

So recovery and memory are better, and **the fourth second is not shown to be**. One run on each side had a slow spell of about 35 s, from near the 50th
second, in which every second was slow whatever the victim was doing. That is when [the host's write cache](log-footprint.md) was seen to fill,
but the disk was not recorded in these runs.

So three more pairs of 12 kills recorded it, on a busier host. The fourth second missed 5, 2 and 10 times before, and 1, 3 and 5 times after. Memory
was 2.58, 2.23 and 2.52 GB against 2.14, 2.20 and 2.14. This time the old build had the spell, from the 53rd second, and shed 0.2% while a write took 3.8 ms
instead of 0.3. Most of the other slow seconds also came with slower writes, on both sides.

## Many events

A profile of apply showed cache misses that the look-ahead did not cover: finding the event, the client's table and the client, and flushing
each event's page at a checkpoint. The checkpoint's thread missed on each short series. c25f2b7 overlaps those, and sorts both of a
checkpoint's batches as one.

| | Before | After |
|---|---|---|
| `inventory_benchmark`, `many_events`, side by side on shared cores (ns) | 1,848, 1,784, 1,766 | 1,573, 1,516, 1,495 |
| Its pause for a checkpoint (ms) | 5.4, 5.0, 4.9 | 3.4, 3.3, 3.2 |
| `events@400`, 8 s: cores | 1.93, 1.76, 1.68, 1.62, 1.74 | 1.73, 1.59, 1.59, 1.53, 1.58 |
| Its p99 (ms) | 15.8, 13.7, 13.9, 15.4, 16.5 | 20.2, 13.4, 13.2, 14.7, 13.1 |
| `onsale@400`, 8 s: cores | 1.31, 1.28, 1.21, 1.18, 1.22 | 1.26, 1.25, 1.25, 1.18, 1.24 |
| Its p99 (ms), in 1.91 GB each time | 11.1, 10.8, 10.3, 9.2, 11.5 | 10.3, 10.6, 11.4, 10.0, 12.6 |

The cores are a clear gain with many events, and nothing else is. The 37 to 48 ms did not recur on these hosts, even before the change. Nothing
new was tried for the 1.2 cores of `onsale`.

**Runs of 8 s end before the first compaction**, at about 10 s. With 10,000 events the disk is then near its limit: a write takes 0.5 to 1.5 ms
instead of 0.3, and most seconds have a p99 of 20 to 45 ms. Two cures were tried, each on top of the changes above and against a build with none of them. Neither was kept.

| Tried | p99 before (ms) | After |
|---|---|---|
| Compactions read 256 KiB at a time, without the kernel's read-ahead; runs of 15 s | 21.6, 26.0, 36.5 | 35.5, 25.2, 37.1 |
| Replicas compact at 8, 9, 10, 11 and 12 files; runs of 30 s | 24.4, 48.3 (shed 0.1%), 36.7 | 23.2, 39.3, 43.8 |

A compaction lasts several checkpoints, so one file's difference hardly keeps two apart.

## `tessera vouch`

It verifies the whole checkpoint, even when nothing was set aside. With 2.9 GB of state it took 2.4 to 2.6 s from the disk and 1.8 to 2.0 s from the
page cache, in six runs each, and 1 s of that is its search for a leader. On busy shared cores, 2 GB took 3.4 to 3.6 s. The start that follows has to read
the same files, and then finds them cached. So it was left as it is.

## Flushes at the usual priority

`onsale@400` at 3e3c101 had the p99s in the table above. With flushes at nice 19 again, in turn with those, it had 10.8, 10.8, 9.9, 9.9 and 12.2 ms.

## Wrong guesses

- **That the kernel's read-ahead made compactions hurt**, as it had at a start.
- **That a quicker restart could only help the others.** The same bytes in half the time made their worst second worse.
