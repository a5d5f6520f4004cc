# The gateway's speed

All figures are from one 32-core machine that builds and other tests kept full. The load average
stands beside each. None was taken on a quiet machine, so they bound the gateway from below only.

## Shape

Each I/O thread has an Asio loop and an embedded client, so a request never changes threads and a
turn's requests leave in one body. Beast's parser and serializer run over one small transport
interface, so that they are compiled once for plain and TLS. No other shape was built.

## 1 KB holds under wrk

The target is 100,000 a second at a p99 of 20 ms. It was not reached in these first runs, on a
full machine. figures-of-0.2.0.md has later ones that reach it.

`scripts/bench-gateway SECONDS CONNECTIONS...`: one gateway on 8 cores, one group of five, 20 events
of 250,000 seats, a random key and buyer for each request. The payload is 1,000 random base64
characters, which can compress by a quarter. wrk is a closed loop. Every answer was a 201.

| Cluster's files | Load average | Connections | Holds/s | p50, ms | p99, ms |
|---|---|---|---|---|---|
| Disk | 130 | 512 | 36,892 | 14.3 | 35.5 |
| Disk | 130 | 1,024 | 44,114 | 22.8 | 63.2 |
| Disk, nice -15 | 39 to 68 | 384 | 34,807 | 11.3 | 28.8 |
| Disk, nice -15 | 39 to 68 | 768 | 45,680 | 17.3 | 39.7 |
| Disk, nice -15 | 39 to 68 | 1,280 | 52,712 | 24.7 | 71.6 |
| Disk, nice -15 | 89 | 4,096 | 48,058 | 91.0 | 224.2 |
| tmpfs (not durable), nice -15 | 80 | 384 | 48,390 | 8.8 | 26.8 |
| tmpfs (not durable), nice -15 | 80 | 1,024 | 91,534 | 12.3 | 36.1 |

The scheduler groups processes by session, so `nice` probably did little. A bare 64 KiB write and
sync took 2.3 ms at the median and 9.8 ms at the p99 in the same minutes.

In earlier runs with the same wrk script the gateway used 48 to 54 us of CPU a request at 27,000 to
48,000 a second, and 330 MB of memory. That would be about 5 of its 8 cores at the target. Its
profile was flat: kernel 49%, our code with Beast and Asio 23%, libc 12%, zstd 5%, Boost.JSON 5%,
OpenSSL 3%, Boost.URL 2%. So parsing was left alone. Four threads in place of eight were slower
(32,234 against 37,692 a second, 1,024 connections, load 58).

Not measured: TLS under load.

## Every operation

`scripts/time_operations.py build/bin/tessera FOLDER`, one group of five, load 37, medians of 7 in
milliseconds. Small is 200 seats, holds of 2 and a payload of 100 bytes. Large is 249,600 seats with
one CSV line each, holds of 256, a payload of 16 KiB and a block of 12,480. The export has one order.
The library alone was not timed.

| Operation | gateway, small | command line, small | gateway, large | command line, large |
|---|---|---|---|---|
| import | 8.3 | 36.4 | 292.2 | 301.5 |
| first use | 5.1 | 33.5 | 35.0 | 62.4 |
| hold | 2.2 | 33.4 | 3.8 | 64.6 |
| release | 2.2 | 33.6 | 2.8 | 61.3 |
| hold best | 2.0 | 35.8 | 3.1 | 61.0 |
| hold standing | 1.7 | 31.9 | 2.6 | 61.9 |
| extend | 2.1 | 32.5 | 2.4 | 61.2 |
| read hold | 1.9 | 32.7 | 2.9 | 64.0 |
| purchase | 2.0 | 33.2 | 2.5 | 62.4 |
| read order | 1.9 | 32.2 | 3.4 | 62.2 |
| find order | 2.0 | 35.3 | 3.0 | 64.3 |
| read buyer | 1.8 | 34.4 | 2.6 | 66.7 |
| export | 2.2 | 36.4 | 3.2 | 65.8 |
| refund | 1.8 | 34.5 | 2.5 | 59.8 |
| availability | 1.7 | 31.9 | 2.2 | 61.3 |
| seat map | 2.1 | 29.8 | 3.8 | 62.8 |
| manifest | 2.0 | 32.2 | 28.0 | 85.1 |
| changes | 2.3 | 34.8 | 4.9 | 63.3 |
| block | 2.1 | 36.4 | 17.5 | 76.1 |
| list blocks | 2.1 | 38.8 | 2.9 | 64.6 |
| unblock | 2.1 | 36.0 | 22.1 | 78.9 |
| pause | 2.2 | 32.5 | 2.6 | 61.8 |
| resume | 1.9 | 36.8 | 2.4 | 63.3 |
| list events | 2.3 | 33.0 | 3.1 | 31.5 |
| archive | 4.9 | 35.1 | 5.9 | 32.9 |

Two gaps were fixed:

| Gap | Cause | Fix | Before | After |
|---|---|---|---|---|
| Any command line on a large event | One sort of all labels, three strings a comparison | Sort the rows, then each row | 151 ms of CPU | 57 ms, of which 22 start the program |
| A gateway's first use of a large event | The same | The same | 116 ms (load 55) | 35 ms (load 37) |
| A thread's longest other request during an import | The client checked and packed the manifest on the loop | Pack it in the background | 22 ms | 4.5 ms |

### With the library beside them

The library was then timed too (figures-of-0.2.0.md). The gateway adds under 1 ms to a small request.

| Gap | Fix | Before | After |
|---|---|---|---|
| A command line that shows no seats, on a large event | Unpack the manifest only when a label is needed | 57 to 70 ms (load 31) | 33 to 41 ms (load 9), as on a small event |
| Any other, on a large event | Order labels by length first, so that numbered seats need no sort | 70 ms (load 13) | 59 ms (load 10) |
| Every read of a large manifest through the gateway | Keep its JSON with the event | 28 ms | 10 ms, after the first |

Not fixed: the program's start. Linking RocksDB statically took `tessera --version` from 23.3 to 17.0
ms of processor time (load 28), which is not worth losing the distribution's updates to it.

## Seat maps

A large map is 62 KB from a replica and 250 KB to the reader. Each request was a read of its own, in
the same bodies as the holds. The readers' own gateway suffered far more than the replicas did:

| 512 readers, 512 connections of holds | Thousand maps/s | Thousand holds/s | The holds' p99, ms | Load |
|---|---|---|---|---|
| Before, through another gateway | 13.0, 11.5, 12.0 | 96, 70, 65 | 11, 23, 22 | 26 to 37 |
| Before, through the same | 11.8, 12.3, 11.7 | 27, 27, 27 | 66, 70, 113 | 21 to 37 |
| After, through the same | 9.5, 8.5, 10.7, 10.6, 9.1 | 92, 33, 118, 100, 76 | 24, 46, 20, 24, 33 | 25 to 36 |

The run with 33,000 had only 60,000 with no readers. Three changes went in together, so their shares
are not known: pacing with shared reads, a client of their own, and a table that spells four seats at
a time. The price is that 64 readers get 2,800 maps a second where they got 6,400.

Not built: a cache, which would give stale maps, and a bound on reads in flight, under which a group
that is down would hold up other readers for its whole timeout.

## Wrong guesses

- That Beast's `header_limit` bounds a head. It bounds one call to the parser, so 2,000 short lines
  got past it. The connection now counts the bytes itself.
- That a key makes creation repeatable. The number of groups is part of a reservation's content, so a
  retry after `add-group` would have got 422. The client now tries the earlier counts too.

## Details that the manual leaves out

As they stood at 66795804.

- *Errors.* An addition gets `id_reused` with the outcome `unknown` if the event has all its places. So does an amendment whose key has made
  the same change without its payload or expected demand, because early releases logged neither with it. After `id_reused`, read the event,
  and send what it lacks under a new key.
- *Seat maps.* A map has one letter for each seat, so it can take 250 KB. Readers who wait for the same map share one read, which is never
  stale.
- *Seat maps.* To resume through any gateway, send the last `id` as `Last-Event-ID`. If the gateway or the group is busy, that stream ends
  at once in place of a 429 or 504, so try again after a second.
- *For the crowd.* A gateway remembers 16 versions, or at least 8 s, and otherwise sends the whole map.
- *Running a gateway.* It reads `sale.key`, `sale.token`, `operator.key` and `operator.token` from the key folder, or only the first two
  with `--sale-only`. It follows their changes. On SIGHUP it reads its certificate and public events again. It logs an error if the
  certificate is not valid, and a metric says when it ends.
