# How near the apply thread is to its floor

**Problem.** At 400,000 requests a second, apply took 1.15 µs a request on a busy 32-core Zen 5 VM, and 1.3 to 1.6 on an idle Zen 3. The aim was 0.6, with no step over 1 ms.
It now takes about a tenth less in replays on the first. Real replicas on the second show no gain, so the aim is missed.

## How it was measured

A scratch patch recorded the entries of real runs, and a scratch program replayed them through `apply_entry` on RocksDB. It hashed every answer, every entry's `sample_state` and the last `state_digest`.
Those were equal before and after for `onsale`, `one-show`, `bought` and `rush`.

The replay took only 0.55 to 0.61 µs. In a replica, other threads pass megabytes of payloads through the caches between two entries. With as much junk
written between entries, the replay took 0.86 µs, and its profile matched the replica's line by line.

The machine's load moved single times by half. So the builds to compare ran at once on one core, each counting its own processor time. Three such ratios usually agree within 2%.

## The floor

| Part | Count for a request | At best | Floor |
|---|---|---|---|
| Instructions, by Callgrind, without SHA-256 | 4,600 | 4 a cycle at 3.1 GHz | 370 ns |
| Cache lines that an entry has not touched yet, counted from the code | About 20 | 10 ns each when they overlap; 116 to 340 ns alone | 200 ns |
| SHA-256 of a purchase's payload | 0.04 | 700 ns | 30 ns |

So 0.6 µs is this design's floor unless misses hide behind computing. No function has over 7% of the instructions.
By time, looking ahead is a fifth, stored results and their hashes a fifth, the inventory's rules a fifth, and encoding and decoding a sixth.

## Each change by itself

| Change | Time on the on-sale | Kept |
|---|---|---|
| Look ahead for every client, where it did so only past 8,192; and clear no `std::optional<Request>` | −4 to −7% | Yes |
| Test a node's eight masks in one vector step, and change a party's states in one word | −1% | Yes |
| Read a request without clearing all of it first | Under −1% | Yes |
| Look ahead over several expiries of one event | 0, but a burst of them takes half as long | Yes |
| Write images in steps | 0 | Yes |
| Numbers encoded without a loop, a reader with two pointers, and results hashed from the writer's stage | −1% | No |
| Encode straight into the buffer, so that no copy waits for fresh stores | +3% | No |
| File results in their series 16,384 at a time, not 128 | 0, and a pause of 0.6 ms | No |
| Prefetch an event once for 16 batches, buyers in a loop of their own, and the next free slot | 0 | No |
| Batches of 64 or 128, not 32 | 0; +3 to +10% | No |
| Sort an entry's requests by event, which would also change their positions | +7 to +10% | No |
| `-O2` for the modules that have `-O3` | +3 to +6% | No |
| Profile-guided optimisation, trained on the very log that it was timed with | −10% | No. It needs a build in two passes, or a profile in the repository |

All that was kept, with the other changes of that day to results and series: `onsale` −8 to −11%, `bought` −7 to −13%, `rush` −17%, one show of 250,000 seats −4 to −13%, and `one-show` −12 to +7%.
The older build met more page faults in the first two, which flatters them by 2 to 5 points.

Taking parts of the look-ahead away shows what they are worth: all of it +45 to +51%, the seats +18 to +22%, the search for the best seats +5 to +8%, and the event's own lines +1 to +2%.

## Why format 4 was dearer

In real replicas, one run each, apply had 3% more samples than 620845a's. The new lines account for that:

| Cause | Share of apply |
|---|---|
| g++ cleared a `std::optional<Request>`, which only a restored backup needs, for every write. This is gone | 1.2% |
| Keeping recent purchases' payloads in memory for reads | 0.9% |
| A repeat on a strand also looks for its free-form key | 0.4% |
| The checks before a write reaches its tenant | 0.4% |

So the [guess](cost-of-format-4.md) that random IDs cost apply 0.2 µs was wrong.

## Pauses

These are from replays, in processor time.

| Step | Before | After |
|---|---|---|
| The image of a show of 250,000 seats | 3.9 to 7.4 ms | Under 0.7 |
| One second's expiries there, in an idle group | 1.9 to 2.3 | 0.9 to 1.4 |
| Two other steps there in 1.5 million requests, by their spacing its tables doubling | 1.1 to 2.4 | The same |
| A checkpoint's freeze, with 80 shows | Under 0.1 | The same |
| An entry with 16 pages of an export, on its replier | 1.8 to 3.5 | The same |

An image is now a draft that advances by 1,024 holds or orders for every 512 changes. A record that changes a hold first has it written, since an image's holds may come in any order.
One that changes an order first has it copied. Rarer records, such as an amendment, finish the draft at once, and so does a move.
Building images on another thread, from the last image and the journal, was ruled out because it applies every change twice.

## On real replicas

One group with its logs in memory, 48 clients and 1,472-byte datagrams, on the 32-core Zen 3. Every check passed. The host kept the machine waiting for 76 to 208 s
of processor time in five of the six turns, so the waits say little, and the rates are lower bounds.

| At 400,000 a second, µs a request | 620845a | 06e519e |
|---|---|---|
| Apply | 1.58, 1.75, 1.31 | 1.58, 1.61, 1.34 |
| The protocol's thread | 2.43, 2.73, 2.12 | 1.87, 2.02, 1.93 |
| A replica's named threads | 4.81, 5.45, 3.96 | 4.12, 4.39, 3.83 |

Only the third pair shed nothing, with a p99 of 26 and 25 ms. 06e519e also sends bodies and entries at a quicker pace, which may cost what apply gained. That was not timed apart.

| Offered to 06e519e | 800,000 | 1,000,000 | 1,200,000 | 1,600,000 |
|---|---|---|---|---|
| Answered | 603,000 | 563,000 | 599,000 | 599,000 |
| The busiest 2 s of an apply thread | 97% | 95% | 100% | 99% |
| The same of a protocol's thread | 80% | 80% | 86% | 83% |

**So apply is the limit there, at about 600,000.** The protocol's thread would be next, near 720,000 unless its batches grow. Lanes alone would thus gain about a fifth.

A minute at 400,000 with `replace_at_sold = 0.5` timed every call into the service, by the wall clock. No freeze took 0.5 ms, the longest archive took 0.7, a creation 1.4 and a page of an export 1.9.
About 2,100 ordinary calls on the five replicas took over 1 ms, and up to 18, without a context switch or a page fault. They fell on writes, look-aheads and the starts of entries
roughly by their shares of the time, so they are probably the host's. Two kinds are open: 87 were on writes not flagged as new, which are about 1% of all, and 14 more were tasks outside any entry, of up to 7.9 ms.

## Lanes

676deb4 has them. Each tenant falls to one of eight lanes, several threads apply a large entry side by side, and answers and hashes are put back in the log's order.
A test showed that they give the same answers and state as one thread, under TSan too. With the logs in memory, in a few runs that were not taken in turn:

| Threads that apply | Answers a second, at most |
|---|---|
| One, without lanes | 727,000 |
| Two | 800,000 to 887,000 |
| Four | 701,000 to 748,000 |

So they gained the expected fifth at the ceiling. But they cost about 0.9 µs for each request, which is a quarter of a replica's time, and 800 lines with locks on the path of every sale.
The goal needs 400,000 a second from a group, where apply is not the limit and processor time is short. We took them out again.

## Wrong guesses

- **That a line with many samples is a cost that can be removed.** `memmove` had 5%, mostly in copies of 10 to 30 bytes that had just been stored. Two ways to avoid those copies gained nothing.
  Probably such a copy only waits for earlier stores that missed the cache, and without it the wait moves on.
- **That a few thousand clients stay in the cache.** They do in a benchmark that runs nothing else. Here a chain of loads within 4 MB took 116 to 176 ns a step.
