# What limits one machine

Runs of 6 to 14 s on a 32-core virtual machine, one for each variant unless said, so small differences
mean nothing. Most figures in the docs are of commit 8f04f1c. `five@320`, `tiny@800`, the overload, the
gateway and the profile came just before its change to thinning; `unbatched@60` and `tiny@900` before
the staggering; the lone request before all of these changes.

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

Much of the processor time is waking threads: a replica takes 0.44 cores at 1,000 requests/s and 1.33 at
100,000. No function takes over 5% of the profile at 400,000/s. With no payloads, apply takes 47% of
2.1 cores, so that one thread is the limit.

## Wrong guesses, and what is open

- I blamed the slow first second on the five copies made before thinning starts, since three pinned
  copies gave 45 ms against 59. Starting to thin sooner (9285e9b) left it at 63. It follows bytes, not
  requests: 78 ms at 28,000 large requests/s, and 16 ms at 800,000 tiny ones. The cause is unknown.
- A killed leader that restarts disturbs the next two or three seconds. I suspect its reading of the log
  and state from the shared disk, and its warming, but have no profile.
- The first long runs, follower faults and runs with many groups fell in a spell when the host withheld
  the cores (519 s in one 137 s run, against 1 to 5 s when quiet) and the floor itself failed at
  340 MB/s. All but the 40 groups were repeated, at 8473d4b and 2dc8352, and the docs have those figures.
- Two of the repeats stalled for 5 and 12 s, both about 40 s into the run: five groups at 200,000/s,
  and one group at 400,000/s. Two other minutes did not. A large compaction on all replicas at once
  would fit, and so would the host. It was not profiled, and is the first thing to look at.
- In turn with the three minutes at 8473d4b (p99 infinite, 24.6, 15.6 ms), 107f3af gave infinite, 85.8
  and 16.9 ms. The host's noise is larger than the difference.
- With `json` payloads at 600,000/s the generator fell behind, so there is no figure for them.
- Not measured: whole seat maps, the highest rate without loss, and cutting an idle replica's 1.2%.
