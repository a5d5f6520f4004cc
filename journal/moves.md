# Moving an event that sells

**Problem.** Without a forecast the busiest of five groups is offered 1.4 to 1.9 times the mean
(`moving-demand.toml`), and an event stayed where it was created. A new group got none of that load, and no group could be retired.

## The hand-over

| Option | Why not, or why |
|---|---|
| The catalogue decides each move, as it does each name | Puts group 0 on the path of a frozen event. The target's log can decide alone: it starts the event or refuses for good |
| Freeze, then copy | 10 million results are some 300 MB, so seconds of silence |
| Forward requests to the target while copying | Every request then runs twice, under two logs' times. Copying the event's journal repeats only its effects |
| Ship RocksDB files | Each target replica would have to fetch them, outside its log, and a restart in between needs its own recovery. Pieces in the log get durability, catch-up and snapshots for nothing |
| **Copy in rounds through the target's log, freeze, copy the last round** | Chosen. The target loads the event after the first round, so the last costs only its own records |

These were reasoned out, and only the last was built.

- **"Elsewhere" is answered before the stored results**, and is never one of them. Nor are steps.
- **Stamps are the event's own.** A lead on positions and a floor on time cost two operations for each request of an
  event that has moved. Raising the target's log time instead would have expired its other events' holds early.
- **Results go in two ways:** those in the store as its keys, and those in memory as a trail that borrows the journals' records.
- **A checkpoint's prepared writes now come after its batch.** They came first, so that a drop covered them. But an event may
  be dropped and come back within one checkpoint, so the journal now voids its own records.
- **A backup takes a lease** on each group, during which an event that leaves is kept frozen. Stopping all moves for a backup
  would have stalled the balancer for minutes, and a killed backup for longer.

## What reading and tests found

| Fault | Found by |
|---|---|
| A checkpoint that ended between two calls of `Store::view` would have had its results copied twice | Reading. The simulator has one thread, and cannot see it |
| A backup that outlived its lease could keep a stale frozen copy. It now fails | Reading |
| Repeating a creation after a move gave `invalid` | Moving the events of the last release's data. The seeds now repeat creations |
| Group 0 kept a half copy for ever, if its source retired in mid-move | Seeds: 4 of the first 3,000 |
| The catalogue never heard of an event that was frozen again, and then thawed, just after it arrived | Seeds: 1 of the first 10,000 |

Three of the fourteen planted bugs passed the first 200 seeds. Two ignore an epoch, and a late step drawn at a random
delay almost never met a later attempt. Now an old step is sent beside each new one. The third needs a copy to begin while a
checkpoint is being written, so some groups now take up to 200 ms for that.

## The balancer

It is greedy: the most relief for each byte to copy, to the least loaded group. Its first cost model had only the event's size and
a fixed part. In a unit test that moved a show of 200,000 requests/s to an empty group, rather than its five small neighbours. Such a
show grows while it is copied, and all its callers pause, so the cost now has a part for the event's rate.

At first a group counted as having less room after 1.5 s past its capacity, if any other had room. On a starved machine the
groups took turns at that, and a run made 125 moves in 30 s. It now takes 3 s, with most groups at ease and no copy under way.

## The pace of a copy

All on one 32-core machine with a load average of 40 to 90, so only large differences mean anything.

| Version | Run | Result |
|---|---|---|
| Any piece over 4 KiB could be shed | `moving-demand.toml`, every group overloaded | Events stayed frozen for up to 2.9 and 4.9 s, behind shed pieces of the last round |
| The freeze waits until all such pieces are answered, and later ones are urgent | The same, less overloaded | At most 0.2 and 0.3 s |
| Everything at 64 MiB/s | An event of 170,000 requests/s and 9 million results | Frozen 33 ms. While the changes were replayed, the target's p99 by the second was 156 to 410 ms, and the source's 49 to 90 |
| Changes at three times the event's own rate, by their bytes | 12 million results | Frozen 6 ms. The target's p99 was 98 to 295 ms, and the source's 53 to 98. A profile of its apply thread showed bursts of 64%, all in the event's records |
| Records count six times, and the speed starts at two | The same, while the machine's load was 96 and both groups shed | Frozen 8 ms, after 50 s. It says nothing of the p99 |

So the aim that other events' p99 rises by at most a quarter was missed in the two runs that could tell, and the last version
has not been measured on a quiet machine. The bulk of the copy, which the target only stores, did not show in its p99.

## The cost when nothing moves

Callgrind counted the apply thread's instructions in `service_speed 300000 50 8`: 3,450 a request before, and 3,600 at first.
Inlining two functions that had gained a second caller brought that to 3,565. The meter already looks at only one request in eight.

## Seeds

About 50,000 passed after the last fix, spread over six builds as the pacing and the rest of the tree changed. The aim was 100,000.
A seed takes 0.17 s.
