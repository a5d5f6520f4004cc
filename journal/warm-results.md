# Keeping recent clients and results off the disk

Both figures come from single runs, on one machine that others kept at a load of 40 to 70.

## Rolls

**The problem.** After a start, each client's first request to each event made apply wait for two reads of the store.
With 100,000 events nearly every request is such a first one.

Each checkpoint now saves a roll: the clients that wrote, with their highest counters. A start takes in the newest 64.
A client's newest line is true only if no newer roll is missing. So rolls are erased oldest first, each names the events
dropped in its time, and the format's version went up, which keeps out a program that would write checkpoints without them.

| `scripts/bench-starts cut events@50 --returning 3` | First answer after (s) | Calls failed | p99 five seconds later (ms) |
|---|---|---|---|
| Without rolls | 4.5 | 289,486 | Still shedding |
| With them | 2.2 | 0 | 59 |

Of the difference, 0.5 s was a slower load in the first run, which is noise.

## Shelves

**The problem.** One request in a hundred repeats an ID of up to 30 s ago, and most of those had left memory.

The checkpoint's thread now keeps a copy of the pages that it has just packed, up to 256 MiB. With `onsale.toml` at 200,000/s and
16-byte payloads, fetching fell from 0.36 to 0.06 us a request. The checkpoint took 0.12 either way, and apply 1.57 without and 1.61 with.

Two flaws of the first version were found by reading it. It took its memory from the store's pool, which would have left apply the
[slow first touches](first-touch.md). And it kept a dropped event's results, which gives a wrong answer if the event is ever used again.
