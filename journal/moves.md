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
