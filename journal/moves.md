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
| **Copy in rounds through the target's log, freeze, copy the last round** | Chosen. The target loads the event before the freeze, so the last round costs only its own records |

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

So pacing alone missed the aim that other events' p99 rises by at most a quarter. Timing each job of the apply threads showed two causes, both
at the target. The bulk, which it only stores, was not one of them.

1. It loaded the event after the first round, and then replayed the 5 s of changes that this round had taken, in jobs of up to 25 ms.
   Now the rounds only store until one is short, and the image goes last. The source names the keys that it has erased meanwhile.
2. The load took 30 to 45 ms in one job. A part was checking the manifest again, which a load now skips. The rest went to another thread.
   It is only a head start: the step that needs the event waits for it or does it, so replicas cannot differ.

`scripts/bench-moves big 170000` on a machine of its own. The figures are the p99 of the target's other events by the second, in ms.

| Version | Runs | The move took (s) | Mean before | Mean during | Worst second |
|---|---|---|---|---|---|
| 2fb415b | 3 | 6.8 to 7.2 | 5.4 to 9.6 | 11.7 to 20.2 | 41 to 61 |
| The image last, and no second check | 3 | 5.4 to 5.6 | 5.6 to 7.5 | 8.6 to 13.9 | 29 to 35 |
| And the load on another thread | 4 | 5.7 to 6.2 | 4.8 to 5.6 | 4.6 to 5.7 | 5.6 to 7.2 |
| The same, while the processors waited 67 to 426 s for their host, against under 13 | 4 | 5.5 to 6.6 | 38, 16, 12, 9.4 | 50, 20, 5.5, 18 | 9 to 86 |

The last row ran the same code as the one above it. It may hide a real cost where processors are short: a copy takes half a core at the source's leader, and about a quarter at each of the target's replicas.

## Balancing on what is offered

A full group serves less than it is offered, so it looked as if it had room. The first answer was a rule that a group with a queue in the last 5 s gets no
events. But near capacity every group has a queue now and then, and all moves stopped. The excess waits and is shed in the clients, so only they can count it. Each body now carries that count.
A count for each event would be exact, but would take a call of its own from thousands of clients in an overload. Shedding goes by age, so the meter divides the count as the events' requests divide.

The model in `tests/tickets/balance/demand_test.cpp`, 100 seeds. Each figure is the seeds in which a group was offered over 1.15 times the mean later than 5 s after the
second and third ranking. For the old rule I assumed that a queue shows from about 0.9 of capacity, give or take a third.

| Version | 0.67 of capacity | 0.9 | 1.0 | 1.1 | 1.33 | 2.0 | Worst at 1.0 |
|---|---|---|---|---|---|---|---|
| What is served, and the rule | 21, 36 | 100, 99 | 100, 99 | 100, 100 | 100, 100 | 100, 100 | 2.57 |
| What is offered | 0, 7 | 0, 18 | 0, 25 | 1, 30 | 55, 68 | 94, 98 | 2.26 |
| And no order while 64 MiB leave | 0, 3 | 0, 13 | 0, 19 | 2, 32 | 65, 74 | 93, 99 | 1.43 |
| And a move's fixed cost at a quarter, its cost for each request at a sixth | 0, 2 | 0, 8 | 0, 10 | 3, 25 | 55, 64 | 88, 97 | 1.45 |
| For comparison, the second row with no rests, and copies ten times as fast that are never shed | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 1 | 1.11 |

- What is left is the time that copies take. I first suspected the rest after a move, and removing it changed nothing. A bound of 32 MiB was no better than 64.
- Past capacity a mover gets one client's share. I left that: once every group sheds, evenness answers no more calls, and the copy takes their place.
  So my first test, that the load gets even at twice the capacity too, failed for one seed in ten, and there it now only bounds the moves.
- At capacity, groups that shed a little were taken for weak, which made two or three late moves. Now a weak group must also serve a tenth less than the mean.
- In one ranking in a hundred the two hottest shows stayed together for good, at 1.26, as neither fitted elsewhere. Hence the move that displaces smaller events.

Real processes, one run each. The later build has other changes to admission too.

| Run | 2fb415b: answered, and the busiest group once settled | After |
|---|---|---|
| Five groups on a machine of their own, 800,000/s | 739,000, 1.72, with 2 moves | 799,700, 1.05 |
| Three groups on a busy machine; syncs 20 ms longer, a 32 MiB log, 4 KB payloads, 18,000/s | 16,970, 1.19 | 17,770, 1.09 |
| The same at 30,000/s, where a tenth is shed | 27,250, 1.44, with no move | 26,200, 1.25 |

## A leader that wakes

A mover ran until its replica's next status, up to 250 ms after it was deposed. In that time it saw its successor's claim and claimed the move back, and so on five times.
A term in each claim would fence it in the log, but would have to survive a restore. Instead the replica stops its mover before it applies anything as a follower.
The test failed in three runs of four before that.

## The cost when nothing moves

Callgrind counted the apply thread's instructions in `service_speed 300000 50 8`: 3,450 a request before, and 3,600 at first.
Inlining two functions that had gained a second caller brought that to 3,565. The meter already looks at only one request in eight.

## Seeds

About 50,000 passed after the last fix, spread over six builds as the pacing and the rest of the tree changed. The aim was 100,000.
A seed takes 0.17 s. Another 10,000 passed on 2fb415b, 15,000 with the image last, and 12,000 with the load prepared ahead.
The simulator has one thread, so there the step that needs the event always does the load.

## Details that the manual leaves out

As they stood at 66795804.

- *Limits.* The source erases its copy after a move. It keeps it while a backup needs it, or until it can learn that the event has arrived.
- *How an event moves.* Steps are authenticated with `replica.key`, so an operator cannot forge one. An attempt is named by the event's
  **epoch** *e*, and of two reports on where an event is, the higher epoch wins.
- *How an event moves.* A new leader begins an unfinished copy afresh, and asks the target and then the other groups about a frozen event.
  After 1.5 s the followers ask too, so that no move hangs on one replica's network.
- *How an event moves.* A group that lacks an event tells the client where it went. If a group is silent for 200 ms, the client asks all the
  others, believes one that says it has the event, and it learns the addresses of groups that its file lacks.
- *Exactly once.* From format 5, a group that retires hands these refusals to group 0, where the event may yet be created.
