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

## Catching up on the feed

Pages were cut to 256 KiB to bound memory, and each costs a round trip to the group. A viewer who has
taken a whole page and is still behind now gets 2 MiB, as long as half the room is free. Stalled
viewers can so take at most about half of it in large pages, and the bound is the same.

4,000 changes of 50 seats, six runs each in turn, at a load of about 45: 15 to 27 MB/s before, and 40
to 62 after. Reading the next page while one is written was not tried, since it needs two claims for
each viewer.
