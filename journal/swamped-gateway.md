# A swamped gateway, and what a call still costs

At twice its capacity a gateway answered a third as many HTTP/1.1 calls as at its capacity, and purchases waited seconds all the same. A core also missed its targets: 100,000 calls a second in batches, and 45,000 over HTTP/1.1.
[The earlier work](gateway-cost.md) has the rule that this one amends.

**In short.** At twice the capacity HTTP/1.1 now keeps about 85% of its answers in place of 40%, but its calls still wait seconds. A call in a batch costs about a tenth less. No target for speed is met.

## Where a core's time goes

`perf` on one gateway thread near its capacity, in % of its samples, before this work:

| | Batches | HTTP/2 | HTTP/1.1 | HTTP/1.1, overloaded |
|---|---|---|---|---|
| The kernel | 23 to 25 | 14 | 59 | 63 |
| The program, with the libraries that are only headers | 44 | 38 | 26 | 25 |
| nghttp2 or libevent | 1 | 22 | 2 | 3 |
| The allocator | 8 to 10 | 9 | 2 | 2 |
| Base64 | 6 | 5 | 3 | 1 |
| Digests and sealing | 6 | 5 | 3 | 1 |

A call in a batch runs about 40,000 instructions, of which base64 has 8,000, and takes 12 µs. No function of ours had over 4%. Most of the hot instructions were first touches of memory:
a call passes over about 13 KB, with the kernel's copies of its payload for four replicas, so the core's 1 MB of cache turns over every 80 calls, while about a thousand are open.

## What each change gains

Two gateways ran side by side under equal loads on a crowded machine, and swapped cores four times a second. Each row is against the last one that was kept, in batches. Two runs of one pair differ by up to 3 points.

| Change | Time for a call |
|---|---|
| jemalloc, whose threads reuse what they freed last (not kept) | −2% |
| Huge pages (not kept) | −1% |
| Calls, items, errands and bodies come from the thread's spares. Waiting calls are loaded ahead. JSON's names are copied whole. A key is hashed while its head is in the cache | −2%. Over HTTP/1.1 at half the capacity, our own code took 11% less, and the whole the same |
| `gateway`, `http` and `json` are optimised at link time | −3%, −3% |
| The next spare is loaded when one is taken | −2%, −5% |
| Sixteen answers' seat labels are looked up in one short loop | −1%, −1% |

Two changes were not timed alone. An HTTP/2 body gets its memory with its first bytes, since a caller who is behind sends hundreds of heads first. A chunk and its line break leave in one packet.

**The wrong guess** was that the allocator's cold blocks, at 10% of the profile, could be won back whole. The stalls mostly moved to the next touch of the same memory.

## A refusal over HTTP/1.1 cannot be cheap

If a refusal costs a share r of an answer, telling all the excess at twice the capacity leaves (1 − 2r) / (1 − r) of the answers. For 80%, r must be a sixth: under 5 µs.
The overloaded core ended 45,000 to 50,000 calls a second, and the kernel had 63% of it. So one `recv`, one `send` and their share of `epoll_wait` take over 10 µs, whatever we answer. On loopback that includes the peer's receiving.
At twice the capacity the kernel alone thus takes most of the core, and cheaper answers only make r worse. io_uring was not tried: containers often forbid it, so it would need a second path.

## Three rules

So there is a trade-off. Each rule got a rush of 4 s (`scripts/bench-http-rush`), three times, on an idle 32-core machine with four clusters side by side. A core's capacity was 33,000 to 35,000 there.

| Rule | Offered | Thousands answered in each of the rush's last three seconds | Purchases' p99, in s |
|---|---|---|---|
| Go on refusing, as before | 75,000 | 12 to 16 | 3.1, 2.5, 3.2 |
| | 55,000 | 12 to 18 | 0.8, 1.5, 0.8 |
| Serve whenever 256 connections wait to be read | 75,000 | 23 to 34 | 3.7, 1.9, 2.8 |
| **Serve once they have waited so for 250 ms (kept)** | 75,000 | 26 to 30 | 3.5, 3.3, 3.4 |
| | 55,000 | 26 to 31 | 1.8, 1.5, 1.7 |

No call timed out. Refusing gave up half of the sales, and did not bring the waits near the promise. The second rule sells as much as the third, but never tries to be prompt, which a small excess allows.
The two rules that lost are one constant away: `kSwampedAfter` without end, or at 0. The earlier objection was that a thread which has stopped refusing cannot start again. This one goes on refusing with a fifth of its time, so it catches up below about 1.2 times its capacity.

**The price.** Between about 1.2 and 1.5 times the capacity, the old rule sometimes caught up and this one does not. At 45,000, purchases' p99 was 0.3 to 0.6 s with 13,000 to 15,000 answers, and is 0.3 to 1.5 s with 31,000 to 33,000.
The backlog also outlasts the rush by over 2 s, and a longer rush reaches the callers' timeouts sooner.

HTTP/2 and batches keep the old rule, since their calls share few connections. An HTTP/2 refusal costs about 6 µs, most of it inside nghttp2, so at twice the capacity it takes half of the answers, and the rest is about prompt.

## Before and after

b4f2c14e and this work, in turn. **The host was noisy:** a star marks a run in which it withheld the processors for over 160 s in all. The others had 2 s before, and 4 and 14 s after. Every check passed.
This machine was also slower than the one of the last entries. All HTTP/2 runs, and some others, are void because the generator fell behind.

| | Before | After | Target |
|---|---|---|---|
| Batches, offered 100,000: thousands answered | 50\*, 63, 44\* | 60, 71, 46\* | 100 |
| The same on an earlier, quieter machine, without the two untimed changes | 57, 71, 57 | 54, 75, 69 | |
| HTTP/1.1, offered 35,000 | 10\*, 27, 10\* | 33, 29, 24\* | 45 |
| Offered 40,000 | 13\*, 20, 11\* | 30, 34, 30\* | |
| A rush of 70,000 over HTTP/1.1: answers in its third second | 9\*, 11, 9\* | 30, 26, 21\* | 80% |
| The same: purchases' p99 in s; calls that timed out | 3.8\*, 2.6, 4.3\*; none | 2.4, 3.4, over 5\*; none, none, 41,073\* | 0.05; none |
| A rush of 90,000 over HTTP/2: answers in its third second | 9\*, 29, 11\* | 49, 25, 13\* | |
| The same: purchases' p99 in ms | over 5,000\*, 42, 2,073\* | 80, 63, 1,794\* | 50 |
| A rush of 160,000 in batches: answers in its third second | 24\*, 45, 24\* | 56, 47, 33\* | |
| The same: purchases' p99 in ms | 103\*, 20, 47\* | 40, 23, 40\* | 50 |
| 400,000 through ten gateways: p50; p99 in ms | shed\*, 12.6; 47, shed\* | 11.4; 32, 10.0; 31, shed\* | A p99 of 20 |

The gain in batches is within the noise of these runs. Only the runs side by side show it.

## The p99 through gateways

A batch's line waited up to 10 ms for the others, so each call was as slow as its batch's slowest. It now waits 1 ms. The mean time in a gateway fell from 1.6 ms, in the one quiet run, to 1.0 and 1.2.
What remains is the group's: 7 to 9 ms of the mean, of which the log and the mark have 3.2 to 3.5, and apply, with random keys, 1.5 to 1.8. The first second has a p99 of 43 to 47 ms, and later ones 19 to 37.

## What stands in the way

- **Batches:** a quarter of the core is the kernel's, a seventh goes to base64 and digests, and the rest is spread thinly. Events at one venue could share one index of labels, which is 6%.
- **HTTP/1.1:** the kernel takes 16 of the 22 µs that the target allows, and the same call takes 9 µs of our own even in a batch.
