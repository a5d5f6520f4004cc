# One client for each group

Each I/O thread had three embedded clients of its own, so a group saw a gateway as 8 to 24 clients,
each with its own thin bodies. A group pays for each body.

## Options

Commit a6c3ad4 has all four, chosen by `TESSERA_SENDERS`. aadd000 removes the losers.

| Design | A call | Its answer |
|---|---|---|
| `each` | Its thread's own client, as before | The same thread |
| `home` | Posted to the one I/O thread that owns the group's client | Posted back |
| `thread` | Posted to a thread that does nothing else | Posted back |
| `any` | Its own thread runs the shared client, unless another is at it, and then leaves it there | Posted back by whoever reads it |

`onsale.toml` on 20 events with no loss, one group, 8 threads, 40,000 requests/s for 6 s. Other jobs
kept the 32-core machine at a load of 53 to 111, and 9 runs of 16 fell a second or more behind, some
with each design. These are all the runs with a median under 100 ms.

| Design | Bodies/s | The five replicas' cores | The gateway's us a request |
|---|---|---|---|
| `each` | 1,872; 1,640 | 3.5; 3.4 | 62; 59 |
| `home` | 772 | 3.0 | 62 |
| `thread` | 1,021 | 3.9 | 78 |
| `any` | 730; 728 | 2.0; 2.1 | 63; 60 |

`any` was kept. It costs what `each` did, a lone request leaves without waking a thread, and there is
no thread that has to be scheduled for the others to move. The bodies were nearly all full, partly
because the waits were long. In one calmer pair at 25,000/s, with medians of 4.6 and 3.0 ms, `any`
sent 2,300 bodies a second and `each` 3,300.

**The waits could not be compared on that machine.** In several pairs `each` had the better median
(17 against 51 ms, and 18 against 46), as a thread that is not running then holds up only its own
eighth. In others it was the one that fell behind. `home` and `thread` had medians of 14 and 8 ms in
their one good run. The calmer pair and the next table used a draft of admission by the group.

## Who reads the socket

At first only the thread that watched a sender's socket read it, and timers. Under a busy scheduler
all answers waited for that thread. Now every turn reads, for one more system call. At 25,000/s and a
load of 45 to 49, alternately:

| | p50 (ms) | p99 (ms) |
|---|---|---|
| The watcher reads | 95, 82, 50 | Shed, 600, 250 |
| Every turn reads | 35, 21, 54 | 126, 121, 154 |

## What stays apart

Seat maps keep a client of their own, because a body's answers travel together. Operators' calls need
theirs for the key. There are as many sale clients as threads, and group G uses number G modulo that,
so several groups can keep several threads busy. One group's sealing and digests are done by one
thread at a time, which bounds what one gateway can send it. That bound was not reached here.

A group can still hear briefly from another group's client: with the first calls for an event that
has moved, and when that client's own group is silent and it asks the others for its events. One
client for all groups would end that, but would leave all the sealing to one thread at a time.
