# Clients for TypeScript and Python

Over plain HTTP, a core made 10,800 calls a second from Node and 3,400 from Python, with small holds. The goals were 50,000 and 15,000, with 1 KB.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Transport | Batches over HTTP/1.1 | A binding to the C++ library puts the sale key and UDP on every web host. Python has no HTTP/2 of its own |
| A lone call | A batch of one | A gateway of 0.2.0 would hash a counted key, and so run a retry again. It has no batch call, so it refuses instead. Only uploads and bodies over 128 KiB still go as plain writes |
| When to send | With n batches under way, n² × 0.5 ms after the last | A fixed delay slows lone calls. Under a cap on batches, a few slow calls would hold up all others. With no rule, an outage takes a connection for each turn of the loop |
| Queues | One for each group | With one for all, a dead group would widen every other's gap |
| Gateways by group | Lists that the caller gives | A hash of the group would send all quiet clients of a hot group to one gateway |
| Python's two styles | One engine on asyncio, which `Client` runs on a thread | Two engines would have the retry rules twice |
| Types and methods | Generated from openapi.yaml, and committed | Generating while packing would need YAML on the user's machine |

Python's standard library has no HTTP client for asyncio, so the package first read answers itself, to have no dependencies. It now leaves the protocol to h11, since HTTP is plumbing that a library should do.

## Outcomes

A gateway cannot know about earlier tries, so it called every shed write with a key unknown. The clients give every write a key, so no shed call could have been "not done".
They now mark a try as `first` when no earlier one can have taken effect. After a try of unknown fate, only a refusal with a `position` settles the call.
Archiving has no key, so no refusal settles that.

At first a batch was written out before its connection existed. A call that timed out during a handshake was then unknown, though it had not left the process.
Now the batch is written once the connection stands, from the calls that are still open.

Nor can a client know that an archiving is not a repeat, so one that no gateway has read is unknown.
A batch gets its connection a place only through its items, so `too_many_connections` comes for each item. The clients take that as they take a refused batch: nothing ran, and another gateway may have room.

## Taking everything

`refund_order(event, order)` first sent `{}`, which refunds the whole order, and so defeated the gateway's refusal of empty bodies. The clients now need places or `all`, as they do for a release and for the opening of a channel.
They do not send `all`. Over HTTP, `{}` has to keep its meaning for existing programs, and a second spelling would protect nobody.

## Keys

They are strands, under [the same rule](copies-of-a-process.md) as the library's IDs. `crypto.randomBytes` would break that rule, since OpenSSL's generator is copied with the process, so Node reads `/dev/urandom`.
Both draw for each call. Node first drew once at the end of each tick, for the calls made in it. But a copy from within that tick ran those calls under its own keys, which is [a bug that the library had too](bugs/waiting-call-runs-twice-in-a-copied-client.md).
So that went, and with it part of the last step in the table below.
No test restores a real image of a process. The tests fork Python, and see that calls in a row have different draws.
Once, Django ran under `gunicorn --preload` with three workers, whose client had been used before the fork. Its plain and async views made 4,000 holds for 4,000 requests.

Unlike the library, the clients do not learn a group's log format. Before the switch, each draw therefore counts as a client of its own there. That costs memory, which was not measured, and a retry after the switch still finds its result.

## Speed

`scripts/bench-clients --kill`, with the client on one core of an idle 32-core AMD EPYC, logs in memory, and no TLS. Every call is a write with 1,000 bytes of payload. The time includes checking each answer.
Each run lasts 5 to 8 s, and a gateway is killed halfway. No call failed, and the feeds showed each exactly once.

| Client | Calls open | Groups and replicas | Calls a second, in three runs | µs a call |
|---|---|---|---|---|
| Node 20, before the last step below | 1,000 | 1 of 5 | 52,800, 49,500, 45,200 | 17 to 21 |
| The same | 1,000 | 5 of 3 | 46,900, 51,800, 51,500 | 19 to 21 |
| Python 3.11, asyncio | 256 | 1 of 5 | 25,700, 32,300, 23,800 | 27 to 35 |
| The same | 1,000 | 5 of 3 | 32,900, 36,000, 29,200 | 28 to 34 |
| Python 3.11, threads | 256 | 1 of 5 | 18,500, 18,400, 17,400 | 54 to 57 |

The steps were measured on a busy machine, in µs a call. Runs in turn varied by a third there, so the last three rows ran side by side on one core.

| Step | Before | After |
|---|---|---|
| 256 threads: each wakes the next, only a batch's first takes a lock, and draws keep the GIL | 116, 115, 126 | 75, 76, 62 |
| Node: open calls in an array, and lines written straight into a buffer | 34, 33, 33 | 31, 29, 31 |
| Node: the load checks sold seats in an array | 25.5, 29.5, 25.1 | 24.5, 31.2, 23.8 |
| Node, dropped: bodies kept off the heap | 20.9, 25.1, 21.2 | 21.5, 25.4, 21.0 |
| Node: one draw for a tick, and no escaping of plain names and keys | 24.5, 31.2, 23.8 | 20.9, 25.1, 21.2 |

Threads that all woke at once fought for the GIL, at six context switches a call. Now it is about two and a half. The noise hid what each part of that row gains alone.
The collector had 18% of Node's profile, so the guess was that bodies which outlive a collection were the cost. They were not.

## The library in a shared object

Only the client's modules are position-independent, with `-fno-semantic-interposition` so that they inline as before. For 20,000 holds from an `EmbeddedClient`,
callgrind counted 354.3 to 354.7 million instructions with those flags and 354.5 to 354.7 without. A call took 2.8 to 3.5 µs against 2.8 to 3.8, in three runs each.

## A wrong check

The first fault test compared each event's cursor with the number of calls, and found one change too many. A move adds the change `returned`.
The test now counts the feed's changes by kind, and allows only that kind beyond the calls.

## Details that the manual leaves out

As they stood at 66795804.

- *Selling from TypeScript or Python.* Pip builds in the folder that it is given, hence the copy. It also installs the HTTP library h11.
  Without a package index, install that, setuptools and wheel first, and add `--no-build-isolation`.
- *Selling from TypeScript or Python.* In JavaScript, give large IDs as strings or bigints. Answers have them as strings, and any other
  number from 2^53 up as a bigint. An `undefined` field counts as absent, and a function or symbol is `invalid`.
- *Outcomes and keys.* Once a try's outcome is unknown, only the group's own answer settles it. If an answer is lost and the retry meets a
  revoked token, you get `Unknown` with the code `unauthorized`.
- *Outcomes and keys.* The client's own keys are the cheapest to store. Forks and clones never share them between different calls.
- *Outcomes and keys.* The client cannot know where your key has been, so without an answer such a call is always `Unknown`. So is an
  archiving, which has no key and is safe to repeat.
- *Outcomes and keys.* New calls fail in the same way while 64 MiB are open. Calls about an existing hold, such as purchases, get twice that
  room and all their retries. `payload_damaged` is never retried.
- *Gateways.* The client picks its least busy gateway. If one fails, is full, or is silent for 6 s or half the timeout, calls avoid it until
  it answers `/healthz`.
- *Gateways.* The client learns each event's group from the answers, also after a move. If a whole list is down, it uses the others.
- *Maps and feeds.* `followOffers` does the same for a waiting list. All resume through another gateway, without a gap or a repeat. The map
  is read again when the event is amended or the reader falls too far behind. They throw `NotDone` if the feed is refused, or cannot be
  resumed within the timeout. Closing the client ends them.
