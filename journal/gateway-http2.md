# HTTP/2, batches and overload in the gateway

A gateway answered 21,000 to 28,000 requests a second on a core, and half of that was the kernel's read and write for each. Past its capacity it refused
nobody, and callers waited for seconds.

## The library

It had to show a head before it takes the body, since [the bounds on memory](gateway-memory.md) rest on that.

| Candidate | Upkeep | Verdict |
|---|---|---|
| libh2o | Debian 12 has 2.2.5. The last version that we found is 2.2.6, of 2019, which mended three HTTP/2 floods. We did not find it on conda-forge | An earlier prototype on it took 11.4 µs a hold over HTTP/2. But its handlers get a request only with its whole body, so a stranger could send 64 MiB on each stream |
| Proxygen, Drogon | We did not find them on conda-forge | Not tried |
| libwebsockets | Debian has 4.1.6, and conda-forge 4.3.3 | Not tried. It would own the buffers and the handshakes, which we bound |
| nghttp2, libevent and Beast's parser | Debian's 1.52 of nghttp2 has the fixes for rapid resets (CVE-2023-44487), endless CONTINUATION frames (CVE-2024-28182) and CVE-2026-27135. Debian 13 has newer releases of it and of libevent | Chosen |

libevent replaced our epoll calls and timers. It was preferred to libuv for its timers below a millisecond and its edge-triggered events, and Asio
[had been tried](gateway-cost.md). No one library does it all, so accepting, TLS, deadlines and the states of an HTTP/1.1 connection are still ours, and `host/http` grew.

A request that shares a connection claims 8 KiB in one room, until its handler has finished. So resetting a stream frees nothing. Refusals and pages without a token claim nothing,
and a connection may have only 16 of them unsent. A group may have only as many calls open as the room has places left, or a silent one would fill it within its timeout.

| At the peak, with two threads | MiB more |
|---|---|
| 10,000 HTTP/2 strangers with 20 stalled streams each | 317 |
| 10,000 that send requests and pings, and read nothing | 384 |
| 40,000 stalled feeds; seat maps | 35; 48 |
| 2,000 unfinished bodies of 128 KiB | 35 |
| Three unread batches of 1,000 stadium manifests | 84 |

Three threads sent damaged frames, resets and cut connections for 25 s to a gateway under Valgrind, which found no bad access and no leak.

## The batch

One JSON array would fail as a whole for one bad string, and could not be answered in parts. So items are lines, and so are answers. An item is an `Exchange` that
goes to the same `admit` and `handle` as a connection's request. Answers are gathered for 10 ms, so a healthy batch takes one write, and a slow group delays only its own items.

## JSON

| For a hold with a payload of 1,000 bytes | ns |
|---|---|
| Boost.JSON, with the check for repeated names | 389 |
| simdjson, to its own tree and without that check | 140 |
| Base64: Abseil; OpenSSL; our own in 16-byte vectors | 548; 455; 336 |

simdjson splits a batch's lines. Bodies stay with Boost.JSON, because the command line builds the same tree from its flags, and a second reader would save 2%. Our base64 saved as much, and was thrown away.
Huge pages gave 0 to 9% in three pairs, and were left out. Trees now lie on the stack, and a path is matched once. The profile is flat: the allocator and the seats' labels lead, with about 8% each.

## Overload

Requests that a thread has no time for wait in the kernel, where no queue of ours saw them. Now an event only puts its connection in a backlog, with the time. Once that has not been
empty for 40 ms of the thread's processor time, requests are refused by how long they have waited. Counting wall time would refuse them after any pause of the process.

Under TSan, a test with a few callers and costly seat maps was refused, although its queue could not grow. So the thread must also have read 512 KiB since it last had nothing to do.

A refusal is not free, so the answers do fall as the load rises. We estimate that it costs a fifth of an answer in a batch, and two thirds alone over HTTP/1.1. With seven slices in eight refusing,
HTTP/1.1 answered only 26,000 a second of 40,000. So lone requests are refused in every second slice only, and queue otherwise.

At several times the capacity, refusals could not keep up. Waits then passed the 500 ms that purchases were allowed, and only 3,000 to 17,000 calls a second were answered in batches. So calls on holds are no longer refused for their wait,
every second slice is calm once waits pass 250 ms ([since changed](gateway-cost.md#twice-the-capacity)), and handshakes yield to requests. That last step was not enough: callers who open a TLS connection for each late batch still brought 100,000 a second down to 22,000.

## Figures

The targets were 100,000 a second on a core in batches, 70,000 over HTTP/2 and 40,000 over HTTP/1.1. **No run met them, and none had a quiet machine.** These are single runs of 3 s at a load average of 30 to 50, with
20 events, one replica and no loss. Every check passed. In the runs with a star, the generator fell behind.

| Way | Offered, thousands a second | Answered | The last refusal came after, ms |
|---|---|---|---|
| Batches of up to 100, counted keys | 60; 100; 200* | 60; 61; 35 | ; 41; 50 |
| The same with TLS, on 64 connections | 60 | 50 | |
| The same with TLS, over HTTP/2 | 100 | 54 | The median answer took 326 |
| HTTP/2 | 45; 70* | 41; 60 | 32; 55 |
| HTTP/2 with TLS | 45 | 44 | 22 |
| HTTP/1.1 | 25; 40* | 24; 27 | ; 479 |

Two sets on a 32-core machine are void, since its processors waited 20 to 200 s a run for their host. There, ten gateways answered 123,000, 224,000 and 373,000 of 400,000 a second, in batches of only a few items. The benchmark now fills one batch at a time.
With nothing behind it, nginx answered 51,000 to 69,000 over HTTP/1.1 and 45,000 to 60,000 over HTTP/2, or with TLS 22,000 to 50,000 and 33,000 to 47,000.
Its cache served 48,000 and 84,000 public maps a second, at most 0.92 s old, and a sale of 50,000 a second lost 3.1% and 0.2%. A third run lost 2.3%, and stopped at an answer that was no map. Public maps are no longer refused for their wait.

## The crowd

One delivery wrote to every viewer in turn. With 3,000 viewers of an event with 5,000 requests a second, on one thread, the median request took 502 ms and 22% got no answer from the group. Those writes now get a quarter
of a millisecond at a time: 2.7 ms and 0.6%, while the viewers got a third of the bytes. New viewers have since been refused before holds.

Public maps are compared rather than built from the feed, so a busy event costs its group two reads a second. A list of the seats changed in the last few seconds would have needed one URL only. But it is wrong for a viewer whose map
came from another gateway, if a seat changed and changed back. So a viewer names its map by a hash of the states. Which events are public is a file of the gateway, not replicated state, so it needs no new
log format and nothing in moves or backups. nginx counts whole seconds, and may keep `s-maxage=1` for two, so answers also carry `X-Accel-Expires`.

## Tests that changed

- `test_unfinished_bodies` expected the 501st peer to be refused, but threads take their peers in no common order. Both builds admitted exactly 372 in each of 12 runs. The last was peer 372 to 484 before, and 484 to 522 now. It now asserts that at most 500 are not refused.
- `test_stalled_viewers` raises `--max-connections`, because 9,990 viewers no longer fit in 10,000 places. Its bound is the same.
- `test_overload_is_shed_with_429` took the first refusal in a burst to mean that the room for bodies was full. A slow gateway also refuses for want of processor time, so the test's retry was admitted in 6 of 24 runs under ASan.
  It now sends the same burst, and then lone calls until one is refused. Its assertions are the same, and a new one keeps the admitted calls below the burst's size, as before. It passed 24 of 24 runs.
  Our first guess was that the client's queue fills, as the test's comment said. The room fills first.

## Details that the manual leaves out

As they stood at 66795804.

- *Requests.* HTTP/1.1 carries one request at a time, and needs exactly one `Host` header.
- *Retries.* On a key's first try you may add `Tessera-First-Try: true`, or `"first": true` in a batch. A write that the gateway turns away
  is then `not_done` rather than `unknown`. If the key proves to be taken, `id_reused` comes as `unknown`. Leave it out if a proxy may
  repeat the request.
- *Running a gateway (limit; default).* Open requests on an HTTP/2 connection: 1,000. Only 16 refused or tokenless ones may wait for a
  caller that does not read. More are reset, and then the connection closes. Open HTTP/2 requests and batch items, in all: About 32,000.
  Feeds may take half, and reads three quarters.
- *Running a gateway.* A gateway reads every request that has come before it serves any. Purchases go first, then other calls on a hold and
  reads of offers, and then holds and reads. If it has been short of processor time for 40 ms and a call has waited 20 ms, it answers 429 at
  once to the holds and reads that it has no time for, until it has caught up. Refusals take time too, so sales fall as the excess grows.
  Over HTTP/1.1 a refusal costs half a sale, so from about 1.5 times the capacity even reading falls behind, and every call waits.
