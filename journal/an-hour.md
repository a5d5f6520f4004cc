# An hour of selling under faults

**The aim.** One group sells for an hour with random keys, a fault every minute and every answer checked. Memory levels off, and the last ten minutes' p99 is within a fifth of the first ten's.

Both runs were `scripts/bench-hour --rate 60000`, with five replicas and the benchmark on six cores of a 32-core virtual machine. **Compilers and tests shared those cores and the disk**, at a load of 24 to 128.
The generator fell behind, so the waits are void as a measure of speed. The rate is what those cores and 30 GB of disk allowed, and not the highest.

## The first run: restarts kept the dead bytes

It was stopped after 11 minutes, because each replica's state grew by 250 to 300 MB a minute though events were being archived. One replica had 3,117 MB of blob files for 826 MB of live values.

A rewrite began once an estimate of the dead bytes reached 60 to 100% of the live ones. That estimate began again at each start, and counted earlier dead bytes as live, so a replica that restarted every five minutes never got there.
The fallback was to collect garbage in ordinary compactions. RocksDB had counted 1,808 MB of it, but its compactions seldom reach the oldest files.

| Option | Verdict |
|---|---|
| Keep the estimate in the checkpoint's header | Not built. The estimate is also low for busy events, since it goes by the size of the tables, where quiet events' payloads have most of the keys |
| Raise the estimate to RocksDB's count of garbage after each checkpoint | Kept, in place of the fallback. The count is in the manifest, so no format changes |

## The second run

It had that fix and the [staggered checkpoints](checkpoint-tails.md), but not their slower pace. All 60 faults struck. **The check passed**, with 216 million answers, 10.6 million orders read back and five replicas compared.

| By ten minutes | 1st | 2nd | 3rd | 4th | 5th | 6th |
|---|---|---|---|---|---|---|
| The largest replica's peak memory (MiB) | 3,333 | 3,524 | 3,492 | 3,460 | 3,461 | 3,460 |
| The cluster's peak disk (GiB), of which 5 are logs | 15.1 | 16.9 | 18.8 | 15.8 | 17.0 | 16.0 |
| The median second's p99 (ms) | 70 | 106 | 94 | 61 | 41 | 43 |
| Calls that failed over 10 s after a fault (thousands) | 100 | 335 | 658 | 80 | 7 | 1 |

The benchmark's own memory stayed at 2.0 GiB from the 14th minute on.

## What it leaves open

- **No replica lived longer than five minutes**, since every fifth fault is a power cut. So memory does not grow with the history, but a slow leak would not show.
- The p99 did not rise, but the other work eased towards the end, and could hide a rise.
- Memory peaks 0.9 GB higher than in the first run, probably in the rewrites. That was not traced.
- 1.1% of calls were shed or unanswered. Half of those were away from any fault, and most of the rest followed four of the twelve power cuts. The other eight failed under a thousand calls each. The longest silence was 5.4 s, and a cut lasts 2.
- The wait before a rewrite for erasure still begins again at each start, as [the manual](../docs/corrections.md) says.
