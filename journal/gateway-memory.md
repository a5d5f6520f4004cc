# Bounding the gateway's memory

Every limit was for one request or one connection, and 10,000 connections multiplied them. The
figures are the growth of the peak resident size in MiB, from `tests/frontends/gateway/memory_test.py` with two
I/O threads, one run each. Unsent bytes in the kernel are in brackets.

| Case | Before | After | What did it |
|---|---|---|---|
| One JSON array of 64 MiB | 1,599 | 111 | A limit on values. Each took 50 bytes for the 2 that it was written in |
| Five such bodies at once | 2,042 | 350 | That, the room for uploads, one thread for huge work, and a limit on pools while a CSV file is read |
| 800 stalled viewers, changes of 50 seats | 2,964 (2,113) | 48 (49) | Pages cut by bytes, shared and counted. `TCP_NOTSENT_LOWAT` |
| 800 stalled on pages of changes | 2,975 (1,850) | 112 (1) | The rooms for the backlog and for reads. Most get 429 |
| 800 stalled on a stadium's manifest | 525 (1,065) | 17 (49) | All share the event's text |
| 800 stalled on its map | 59 (185) | 17 (49) | Those of one read share it |
| 800 unfinished bodies of 128 KiB | 137 | 67 | The room for sales |
| 10,000 silent peers | 55, and 429 for all others | 57 | The oldest stranger makes way |
| The same with TLS | 864 | 19 | No stream before the first byte |
| 10,000 stalled handshakes | 903 | 906 | Not fixed: Asio's stream has four buffers of 17 KB |

All of them at once, on 8 threads and 8,000 connections, with pages of 256-seat changes and ten
uploaders, peaked at 878 to 930 MiB in three runs. The manual's sum for that is about 1,080.

## Handshakes

Without Asio's stream, 10,000 stalled handshakes still took 400 to 420 MiB. Nine bytes that announce the longest
ClientHello took 1,515 MiB, since OpenSSL clears a buffer for all of it, and that broke the manual's 128 KiB a connection.
With 1,024 at once they take 55 and 170 MiB (one run each).

| When all 1,024 are running | Why not |
|---|---|
| Close the oldest at once | A pool that opens thousands of connections together would lose most of them |
| Wait in order | A good peer would wait ten seconds behind 10,000 stalled ones |
| **Wait, newest first, and close one that has had a second** | Chosen. The price: a lasting flood of over 1,024 stalled handshakes a second competes with new connections. Open ones are not touched |

That choice cut off slow pools, and was [replaced](bugs/tls-handshakes-no-longer-take-turns.md).

## Options

| Option | Why not |
|---|---|
| One room for everything | Stalled readers would take it, and a purchase with a payload would get 429 |
| When it is full, close the slowest reader | It cuts answers short, and a slow line looks like a stall. A 429 before the first byte can be retried |
| Queue large reads before they are sent | A group that is down would hold the queue's places for its whole timeout |
| A short timeout before a connection's first request | Pools open connections ahead, and a flood only has to be faster than the timeout |
| Evict strangers only after a second's grace | For that second `/healthz` fails |
| A stream waits when there is no room | 10,000 stalled viewers would hold up a healthy one for minutes. It takes small pages instead |

## Costs

Holds of 1 KB under wrk, 512 connections, one group of five, five alternating runs of 6 s: 93,000 to
100,000 a second at 57.5 to 61.9 us of the gateway's processor time before, and 86,000 to 97,000 at
57.3 to 63.7 us after. A sixth pair, under the profiler, gave 92,000 and 103,000 at the same 60 us.
The profile has about 1% more for `Date`, `Host` and a gathered write.

A viewer that catches up on changes of 50 seats got 52 to 65 MB/s, and now gets 37 to 46, because
each 256 KiB takes a round trip to the group. Reading 1,000 changes and writing only those that fit
gave 30 to 38, so a viewer now asks for as many as fitted last time.

## Wrong guesses

- That a stalled viewer's 4 MB were in one place. It had a page of that size in the gateway, and
  2.6 MB more in the kernel.
- That counting an answer when it is sent is enough. Manifests that were written and waiting for
  their I/O thread took 351 MiB with a room of 64. A read's answer is now counted as it is written.

## Details that the manual leaves out

As they stood at 66795804.

- *Running a gateway (limit; default).* What a client sends in a TLS handshake: 8 KiB. At most 372 may pause between the records of a hello,
  which ordinary clients send as one. Connections that have shown a token: 10,000 (`--max-connections`). At the limit, a stream is closed
  for any other request, and a connection that has only read is closed for a write.
- *Running a gateway (limit; default).* Other connections: What is left of those, plus a quarter of their limit, plus 256. The oldest is
  closed, so that strangers keep nobody out.
- *Memory.* With 8 threads, a gateway takes at most 1,120 MiB, plus 32 KiB for each connection, plus 64 bytes for each seat whose labels it
  caches (up to 32 million seats, with labels of up to 15 bytes).
- *Memory.* Under a memory limit, connections and labels each get at most a quarter of it, and HTTP/2 and open requests a sixteenth each, so
  allow 2.3 GiB or more.
- *Memory.* Sales, uploads, reads, feeds and public maps each have their own part of that memory, so that stalled readers cannot stop a
  sale. A body or an answer of over 4 KiB gets 429 if its part is full.
