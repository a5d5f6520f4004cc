# Starting within 1.5 s of a power cut

This follows [a quicker start](start-up.md). The target is an answer within 1.5 s of a majority's start, also with a million
orders or 100,000 events. **It was missed on one machine, and not measured on separate ones.** Others kept that machine at a load of
30 to 70, and all replicas shared its disk.

## What each change gained

One replica, started again and again on the same files with a cold cache, the builds in turn:

| Change | Case | Before | After |
|---|---|---|---|
| Load events and their filters in key order, with iterators that stay open, and manifests on all threads | 100,000 events: user time (s) | 12.6, 12.4, 12.7 | 3.0, 3.0, 3.2 |
| | The same: until it serves (s) | 27.3, 8.7, 8.4 | 4.8, 2.0, 1.5 |
| Digest a logged core once, not three times | `bought.toml`: from recovery until it serves (s) | 0.20, 0.25, 0.26 | 0.03, 0.04, 0.03 |

The first row's build also had two changes that were not measured apart. The log is read while the files are verified, with direct
reads, and its last segment is read only as far as its frames go. Reading both at once gives up some of the earlier care for other
replicas on the same disk, and what that costs them was not measured. [Rolls](warm-results.md#rolls) took the disk out of the first requests.

## The whole group

Seconds until the first answer, with `scripts/bench-starts cut`:

| Case | Before (1a867e3) | After | With a checkpoint every 400,000 requests |
|---|---|---|---|
| `orders@200 --returning 3` | 6.6, 3.5 | 2.7, 4.8 | 2.5, 4.4 |
| `orders@150`, all five, before the digests' change | 4.6 | 4.5 | 2.5, with that change |
| `events@50 --returning 3` | Not run | 2.2 | |

With orders the runs do not tell the builds apart. Their states had 530 to 1,060 MB, and the time follows that size: reading the log and
verifying took 1.7 to 3.4 s, while the state was loaded after 0.3 to 1.0. So the limit is the disk, since every byte is read before
a replica votes. With events it is the processor, and the profile is flat: no function has 3%.

## Not kept

**A checkpoint every 400,000 requests, not every million.** It shortens the log to read and to apply. At 200,000/s with small payloads,
checkpoints, flushes and compactions took 0.34 us a request against 0.25. [An earlier trial](log-footprint.md) of frequent checkpoints
raised the p99 at full load by a millisecond or two, and this machine could not show a gain that would pay for that.

**Verifying after the start** would remove the state's size from the time. A damaged replica would then vote, so it was not built.
