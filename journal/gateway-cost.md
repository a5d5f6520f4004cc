# The gateway's processor time

wrk checks no answer, so `tessera bench` learnt to drive gateways. It writes requests and reads
answers with forms of its own, so that a slip in the gateway's forms cannot cancel out.

`onsale.toml` on 20 events with no loss, 20,000 requests/s for 6 s, 4 threads, plain HTTP on
loopback, four rounds in turn. The machine's load was 47 to 82, so caches were cold and every figure
is high. Microseconds a request, from `/proc`:

| Build | User | Kernel | Both |
|---|---|---|---|
| 1a867e3: Asio, and a client for each thread | 34.7, 42.4, 41.2 | 22.0, 27.9, 26.8 | 57, 70, 68 |
| aadd000: epoll with shared buffers, and shared clients | 31.3, 33.4, 29.4, 33.5 | 25.7, 29.8, 26.0, 25.0 | 57, 63, 56, 59 |
| c129e58: labels, times, paths and closures | 28.8, 26.9, 26.3, 27.0 | 27.6, 25.2, 23.8, 26.6 | 56, 52, 50, 54 |

The first row's fourth run fell 4 s behind, and is left out. It read 25 us, since much of its load
was not done within the measured seconds.

At 60,000/s and a load of 50 to 69, the library had a p99 of 20 to 28 ms. No build's gateway of four
threads kept up: medians were 56 ms to 1.7 s, as its threads got about 0.6 of a core each. The runs
that answered every request took 51 us (first build), 35 to 41 (second) and 29 (third), but those
that were furthest behind batch best, so that says little. The target of 80% of the library's rate
needs machines with cores to spare.

The parts of the last step were not timed one by one. Their shares of the profile before it:

| What | Share | Change |
|---|---|---|
| A seat's label and back | 6% | A search of the rows ran at each step of a search of the seats. Rows are now found by a hash and by signposts |
| `operator new` | 6% | A call that stays on its thread makes no shared state and no closures for its two attempts. The parser starts with room for a sale's body |
| Boost.URL | 2% | A path of plain letters is only split |
| Writing times | 1% | Digits in place of `FormatTime` |

## The floor

The kernel has about half: one `recv` and one `send` a request, and on loopback the `send` also does
the peer's receiving. HTTP/1.1 allows no fewer. The rest is flat: Boost.JSON 5%, SHA-256 and sealing
4%, base64 2%. Writing answers without a tree would save perhaps 8%, for a second set of forms, and
was not built. More than that takes many requests in one read, which is HTTP/2 or a batch call.

## With batches

At 40,000 calls a second in batches of up to 100, a call took 12 to 21 us on a shared machine, where the target allows 10. Our own code had 39% of the profile, the kernel 20%, Boost.JSON 11%, libc 7%, the allocator 7%,
cryptography 7% and base64 6%. No function had over 5%. Without JSON, base64 and allocation a call would cost a quarter less, so those alone cannot take a core from about 55,000 to 100,000.

| Tried | Its part's share in two profiles: before; after | Why it was not kept |
|---|---|---|
| Base64 in 32-byte vectors, which took 440 ns for a payload in place of 1,010 | 6.5%, 5.1%; 2.7%, 2.7% | It needs a second decoder and a test for AVX2, and three pairs of whole runs did not show the gain |
| Trying seat N at place N of its row before the search | 8.6%, 9.3%; 8.8%, 8.4% | No gain |

Refusals have a floor too. On the same core, nginx gave 52,000 fixed answers a second over HTTP/1.1 and 50,000 over HTTP/2, while a lone call over HTTP/1.1 cost the gateway 39 us, half of it in the kernel.
At twice the capacity, reading and refusing every such call would so take the whole core. No rule for refusing can both keep the answers up and tell the excess within 100 ms.

## Relays or gateways, for 2,000 callers

One group ran on a 32-core machine with its data in memory, 80 events and 1,472-byte datagrams, three times for 4 s. Every check passed. But the processors waited 46 to 77 s for their host in each round
of 20 s, and the generator fell behind in every run at 400,000, so those are void.

| Layout | Offered, thousands a second | Answered |
|---|---|---|
| 2,000 library clients, through relays | 200 | 173, 143, 117 |
| The same | 400 | 186, 157, 125 |
| Ten gateways, on 7 cores in all | 400 | 249, 201, 214 |

The benchmark's callers share their batches, which flatters the gateways: 2,000 processes at 200 calls a second each would mostly send lone calls. The manual recommends gateways since their cores can be added to, and a group's cannot.
Relays stay, because these runs are too weak a reason to remove them.

## Catching up on the feed

Pages were cut to 256 KiB to bound memory, and each costs a round trip to the group. A viewer who has
taken a whole page and is still behind now gets 2 MiB, as long as half the room is free. Stalled
viewers can so take at most about half of it in large pages, and the bound is the same.

4,000 changes of 50 seats, six runs each in turn, at a load of about 45: 15 to 27 MB/s before, and 40
to 62 after. Reading the next page while one is written was not tried, since it needs two claims for
each viewer.

## Without trees

The earlier guess that JSON, base64 and allocation take a quarter was right. 6c688c1f has all of that work: answers written straight to text, bodies read into a flat list that points into their text, fewer allocations,
a guess at a seat's place in its row, and prefetching. It also had a JSON writer and a vector decoder of our own. ea7e2fe7 gave those two jobs back to libraries, since users' text passes through both.

Microseconds a call, at 45,000 a second in batches, with 20 events and one replica, on a machine at a load of 80, in turn:

| Build | µs |
|---|---|
| Before | 16.7, 17.7, 16.8 |
| With our own writer and decoder | 12.5, 12.9, 12.8 |
| With RapidJSON's writer and Abseil's decoder (kept) | 14.2, 14.2, 14.6 |
| The same, with the allocator asked for huge pages | 13.9, 14.1, 14.7 |

So the libraries cost 1.6 µs. The other steps were not timed one by one. Base64 now leads the profile with 11%, then writing strings with 6%, and nothing else has 5%. We found no library with a vector decoder in Debian 12.

A tree replaced a name that was given twice, and a writer does not, so the tests now check every answer for that. No fuzzer reads JSON. Instead 32,739 altered bodies, of which 32,079 were refused with 400, went to a gateway from before and to one from after under ASan. All answers were equal.

## Twice the capacity

If a refusal costs a share r of an answer, a core that tells all the excess at twice its capacity can answer only (1 − 2r) / (1 − r) of that capacity. We estimate r at 0.1 in batches, 0.3 over HTTP/2 and 0.5 over HTTP/1.1, from the runs below.
That leaves 90%, 57% and nothing. So lone calls cannot both keep their answers and hear promptly. HTTP/2 now hears promptly. HTTP/1.1 keeps its answers, once its waits pass 100 ms.

HTTP/2 waited a second although its refusals could have kept up, for three reasons:

- A connection counts as waiting for as long as it has had input. So it passed the 250 ms at which the gateway gave up refusing while its queue was shrinking. That limit is now 2 s.
- A caller who is behind sends bursts on dozens of connections, and each looked fresh: 30 to 40% of the calls in a rush's first half second. A connection's wait now counts fourfold. We did not judge by the whole thread's time behind, because one upload would then turn every hold away.
- Such a caller sends heads before bodies, and the verdict waited for the body. It is now given at the head. This alone showed no clear gain on the busy machine.

Thousands of answers a second, and the last refusal in ms, on an idle 32-core machine with three clusters side by side. The capacity was about 42,000. The generator fell behind in the runs with a star.

| Offered over HTTP/2 | Before | With the first change | With all three |
|---|---|---|---|
| 60 | | 35, 41, 33; 138, 31, 112 | 44, 43, 40; 61, 62, 22 |
| 70 | 32, 31, 32; 1,356, 1,147, 1,171 | 35, 38, 37, 37, 37, 28; 913, 108, 52, 975, 64, 1,030 | 33, 35, 34; 164, 53, 49 |
| 80 | | 29, 26*, 28*; 1,077, 1,855, 292 | 27*, 29*, 22*; 89, 382, 793 |

At 40,000 over HTTP/1.1, 70 to 73% of the calls were answered before, and 93 to 94% after, with the last refusal after 0.5 to 1.1 s in place of 1.4 to 1.8. The generator fell behind in all six runs.

## Figures

`scripts/bench-http` on that machine, three runs of 5 s, in thousands a second on a core. Every check passed. The gateway was offered a little more than it could answer, so its refusals took some of the core.

| Way | Target | Plain | TLS | nginx, plain | nginx, TLS |
|---|---|---|---|---|---|
| Batches | 100 | 56, 60, 60 | 47, 43, 40 | | |
| HTTP/2 | 70 | 42, 42, 41 | 16, 28, 31 | 50, 47, 41 | 39, 53, 45 |
| HTTP/1.1 | 40 | 26, 29*, 28 | 18, 18*, 18*, seconds late | 56, 71, 50 | 33, 41, 37 |

The processors waited 45, 2 and 19 s for their host in the three rounds. Offered 100,000 in batches, a core answered 46, 44 and 47 before this work, and 53, 60 and 66 after it.

Ten gateways answered 400,000 a second in batches on 7.1 to 7.5 cores for 10 s, with 1,472-byte datagrams, at a p99 of 44, 48 and 36 ms, where the target is 20. Eight and twelve gateways gave 30 to 55 ms, so their number is not the cause. We did not find it.
With 2,000 callers' lone calls over shared HTTP/2 connections, thirteen answered 361,000 to 397,000 on 12 cores, at a p99 of 161 ms at best. The generator fell behind, so those runs are void.

`scripts/bench-clients --kill --seconds 5` made 25,000 to 28,000 calls a second from Node, at 19 to 22 µs of its core each, so the core was half idle. Python made 18,000 to 23,000 with asyncio and 14,600 to 16,700 with threads. No call failed or was doubled.

## Purchases first

The rules above judged a request by how long its connection had been busy, with a fudge for each transport. Purchases were never refused, but they waited in the kernel with everything else.
Now a thread reads for up to 4 ms, queues what it has read by urgency, and serves for 0.4 ms. The queue is so in the open, and one rule serves all three transports.

Two versions were tried, on a machine at a load of 10 to 20, in single runs of 3 s. Each cell has thousands of answers a second, purchases' p99 and the last refusal, in ms.

| Offered, thousands a second | Before | Queue all, and refuse what has waited 40 ms | Refuse on arrival while 256 wait (kept) |
|---|---|---|---|
| HTTP/1.1, 60 | 55 (late, after the load); 3,367; 3,367 | 14; 934; 971 | |
| HTTP/2, 80 | 20; 43; 42 | 16; 2,089; 2,253 | |
| Batches, 130 | 42; 32; 47 | 11; 248; 288 | |
| HTTP/1.1, 45 | 41 (late); 1,499; 1,507 | | 18; 14; 11 |
| HTTP/2, 60 | 49; 173; 169 | | 36; 8; 5 |
| Batches, 110, twice | 50, 40; 35, 36; 44, 46 | | 47, 40; 19, 22; 24, 29 |

**The wrong guess** was that a refusal costs the same whenever it is given. Forty milliseconds of calls are over 10 MB, so each was refused from cold memory, at about twice the cost.

**The price** is answers over HTTP/1.1, where the old rule kept them by letting everyone wait seconds. Of a core that mostly refuses, the kernel takes 54%, and `send` alone 31%, so no rule can keep both.

**Over HTTP/1.1 the price buys too little.** [On an idle machine](time-after-the-two-rules.md), at 1.5 times the capacity, answers halved and purchases still waited 0.3 to 1.2 s. At twice, they waited 1.3 to 3.5 s.

It is a real trade-off, though, and the rule stays. A caller of HTTP/1.1 keeps the calls that have no connection in a queue of its own, which the gateway cannot see or sort. That queue grows by the rate offered less the rate at which calls end.
Refusing ends about 50,000 calls a second, and serving all of them 32,000. So the old rule sold more, but its callers' queues reached their timeouts, purchases included: 32,000 to 68,000 calls timed out in two runs of three.
A rule that stops refusing once it is behind could not start again either, since the hidden queue keeps it behind even at 1.1 times the capacity. In a profile at twice the capacity the kernel had 66% of the core, so leaner code of ours cannot end the choice.

## Seats' labels

Finding a seat by its labels took about ten dependent cache misses, and the way back five. Rows now share one copy of equal labels, and a hash table replaces a binary search.
At 35,000 calls a second in batches, on a crowded machine, the index's share of the gateway's samples fell from 10.6 and 10.2% to 6.6 and 6.5%. Optimising the gateway's three modules at link time gained nothing that two runs could show, and was not kept.

## Details that the manual leaves out

As they stood at 66795804.

- *Running a gateway (calls come; cores to plan for 100,000 a second, without tls).* Calls come: Cores to plan for 100,000 a second, without
  TLS. In batches of dozens: 3. Alone, over HTTP/2: 5. Alone, over HTTP/1.1: 6.
