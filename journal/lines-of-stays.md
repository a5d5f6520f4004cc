# Lines of stays

**Problem.** [Stays](stale-proofs.md) turn an old copy into a rolled-back disk, and the argument for those allows one at a time. But every move without `vacate` leaves a copy, and they add up.
Two of them [witnessed for each other](bugs/old-copies-witness-for-each-other.md). Two more bugs came from a move that only `vouch` knew of, and not the start.

**The rule.** Files are *moved* from when their machine finds that they ran under another mark, or under none, until they have caught up. A move begins a new *line* of stays.

1. Moved files neither vote nor acknowledge until every other place has recorded their line.
2. Only a move or a second vouch begins a line. Any other start stays in the line of its disk, so it outbids no later one.
3. Nobody counts an answer or a testimony from a line that it knows to be over.

## The argument

Let a copy of C be left behind, and let its successor have voted. By rule 1 each other place had then recorded the later line, on the disk that ran there. So a disk that lacks it is itself left behind, or rolled back.

To act, the old copy needs two others to confirm its proof, or three to record a stay. Any one that knows of the line tells it, and by rule 2 it cannot answer with a later stay. So it acts only among copies that all lack the line.
Those were left behind before C's line was recorded, and their successors recorded it. Take the copy among them that was left last. If its move began after another of those moves was complete, it knows that line, and by rule 3 does not count that copy.
So a quorum of old copies exists only if a majority was moved at once.

A replica that asks for witnesses also needs three others to record its stay, and learns the lines from them. By rule 3 it then drops the testimony of old copies, even of those that have not heard the news.

A moved replica tells nobody of its line until its own disk has it. A power cut could otherwise make it take its own stay for a successor's.
It begins the line only while every place answers, so [a move that is called off](bugs/a-called-off-move-stops-the-group.md) before then leaves no trace.

## Options

| Option | Verdict |
|---|---|
| A copy that hears of a later stay records that it is no witness | No. After a reboot it outbids that stay before it has heard of it. And it would testify to a replica that it hears first |
| Every stay counts up by one, and is synced before it is told | No. It would cover cloned disks too, but adds a sync to every reboot, and two rollbacks across a reboot would cost two votes |
| A new incarnation for each move | No. That takes a leader, and a moved majority has none |
| A new field for the line | No. 0.3.0 could not read the vote record |
| **The top bits of the stay's number** | Chosen. 0.3.0 stores and passes them on, so the rule acts before the switch. An old copy that itself runs 0.3.0 still outbids, so [its peers ask for a deed](bugs/old-hosts-of-0.3.0-sell-twice.md) |

An old copy could also catch up under its old incarnation. It rejoins instead, as any other disk does that is known to be old, so no state lies between left behind and sound.

## What it costs

A moved replica's first start takes one more sync. An old copy that starts beside a leader rejoins, where it used to keep its vote. A testimony is about 25 bytes longer. Nothing changes on the path of a sale.

## A majority that moves without `vacate`

Compare three runs. In each the group stops, and C, D and E are copied.

1. The operator then vacates the old hosts and switches them off, vouches for the copies and starts them. They must sell, since that is the runbook of 0.3.0.
2. The same without `vacate`. The new hosts, A and B hold the very same bytes as in run 1, so they sell. That does not depend on what `vacate` writes or sends: the copies were taken before it, and nothing else ran.
3. The operator throws the copies away, and starts the old C, D and E while A and B are down. They must sell, since three replicas with their proofs are a majority.

Now let run 2 go on: the others stop, and the old C, D and E start. They hold the very same bytes as in run 3, so they sell the same seats again. No rule can tell these runs apart. One of the two musts has to go:

| Give up | Verdict |
|---|---|
| Run 3: after a stop of all, wait for all five | No. The old hosts cannot know that all had stopped, so any three that restart together would wait. And if all five were moved, all five old hosts can start |
| Run 1: a moved majority needs `--vacated` | No. That is the operator's word for the very step that run 2 leaves out, and `--yes` already gives it. Every script that follows the runbook would stop selling |
| Run 1: a moved majority needs a record that `vacate` leaves in the data | No. It would be proof, and today's runbook vacates first. But in 0.3.0's order no copy has the record, so those scripts would stop selling too. And the old hosts may be gone, so the flag would have to stay beside it |

So the limit follows from two promises, and from no shortcoming of the lines: a script that follows 0.3.0's manual keeps working, and any three replicas with their proofs sell. A release that may break the first should take the last row.

What can be done is done: the old majority stops for good when it hears any replica that knows of the move.

## What it leaves

A disk that is cloned with its mark looks like one that rebooted, so it begins no line. Its original counts as a rolled-back disk, and two such are beyond the fault model. `--vacated` begins no line either, since it says that no copy is left.
