# Cancelling an event

**Problem.** An operator paused the sale and refunded each order. A hold that was still live could be bought afterwards. Cancelling should be all or nothing, and stall no other event.

| Option | Why not |
|---|---|
| The caller sends steps of some thousand orders each | Readers see half a cancellation, and for good if the caller dies |
| Each later entry refunds some orders | The same until the last step. The feed's cursors would depend on how entries fall, which the model cannot know, and a move or an archive would meet work half done |
| One flag, through which reads show every order as refunded | Seat maps, the series' limit, packages' sums and the feeds would each need a second way to count |
| One request writes the ordinary records | **Chosen**, and later [done in bulk](#refunding-in-bulk). Moves, backups, restores and feeds need nothing new but one flag |

Only the last was built. **At first it missed the goal of no stall.** In a series, on one core of a busy machine, 30,000 orders took 15 ms of processor time and 250,000 took 127 ms, in one run each.
Through a real replica on a busier machine they took 19 and 177 ms, and 34 and 296 ms once each refund left a note for [the feed of orders](order-feed.md).
That is why a series is cancelled date by date. The second option could end the stall, if the event's callers were made to wait as they do while it moves.

The event's feed shows the cancellation as `paused`, so programs that follow it need know no new kind.

**Tests.** The model agrees with the service on random sales with cancellations, also with a restored cluster's numbers. The simulator's `--moves --cancellations` adds moves, backups and faults.

## Refunding in bulk

Each refund kept a note of about 100 bytes and an entry in a tree, looked up its buyer at random in one or two tables, and indexed its seats' strip afresh.

| Option | Verdict |
|---|---|
| Refund over many entries, while the event's callers wait | Not built. It alone bounds the wait, but moves, backups and archives would meet work half done |
| A range of orders in place of their notes | Not built. Each order that was refunded earlier would split the range |
| Leave the orders untouched, and let reads ask the flag | Not built. An image is loaded orders first, so it would sell their places before it met the flag |
| **The record `Cancelled` refunds everything** | **Chosen.** It passes once over the orders, the seats and the buyers. No edit can follow it, so the feed of orders needs only a list of the orders' numbers, and the old fields of those that were partly gone |

The event's feed is read from the journal, so each order still gets a record there, which changes nothing.

`inventory_benchmark --benchmark_filter=cancel` gives these milliseconds of processor time, as means of three on a machine that was compiling. One order in ten had been refunded before.
The parts of the change were not timed apart, and the old code was read but not profiled.

| | 30,000 before | After | 250,000 before | After |
|---|---|---|---|---|
| Orders | 14 | 2.5 | 115 | 14 |
| Orders in a date of a series | 16 | 3.7 | 170 | 31 |
| Bought packages | 28 | 13 | 436 | 203 |
| Live holds, whose release is unchanged | 10 | 6 | 75 | 85 |

Through a local group of three replicas, old and new in turn, a caller of another event waited at most these milliseconds:

| | Before | After |
|---|---|---|
| 30,000 orders | 19, 18, 20 | 3, 4, 3 |
| 250,000 orders | 168, 212, 186 | 15, 19, 24 |
| The same in a series | 187, 222, 210 | 37, 42, 36 |
| 30,000 packages | 39, 47, 42 | 19, 26, 29 |

**The guess that bulk work would bring every event to 10 ms was wrong, so the known issue stays, for fewer events.** A date must take each buyer out of its series' table.
Each package still gets a record and a full note in its series, where more edits can follow. Live holds are still released one by one.

`cancelling_test.cpp` compares all that callers see with a twin event whose orders were refunded one by one, also after a replay and from an image. It also counts the notes.

In three runs in turn, a request of `sale/onsale` took 568, 602 and 643 ns before, and 567, 560 and 672 ns after. A single refund, which gains one check, took 530 to 1,040 ns before and 480 to 1,150 ns after.
The medians of those 15 timings were 880 and 950 ns, and the noise is too large to tell whether that is a cost.

## Details that the manual leaves out

As they stood at 66795804.

- *Operators' commands (command; refusals).* `CancelEvent`: `invalid` for a series. It releases packages, then other holds, and then refunds
  orders, each oldest first.
- *Cancelling an event.* New holds, `pause` and `resume` then get `cancelled`. The event's feed shows `paused`, followed by each release and
  refund. The orders stay until you archive the event.
