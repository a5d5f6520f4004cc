# Overload on slow disks

## The problem

`Clients.TwiceTheCapacityWithImpatientRetries` saw no new answer in its last second in 2 of 30 runs
at 0a74df2, and in 1 of 8 at af88477. A trace of one client showed why:

| After the disks slowed | Window | In flight | Queued calls |
|---|---|---|---|
| 0.7 s | 819 KiB | 969 KiB in 307 bodies | 200 |
| 2.1 s | 214 KiB | 842 KiB in 239 bodies | 1,371 |
| 4.0 s | 36 KiB | 304 KiB in 114 bodies | 1,623 |

It sent nothing new in that time, and after 3 s its bodies expired and were sent again. The first
diagnosis blamed the 1 MiB first window. But what the group lacked was room for bodies, not bytes:
an entry names only as many as fit in a datagram, and the reply bound limits the entries in each
commit. The client kept sending a body of about three calls every few milliseconds, because the gap
was capped at 5 ms and came from answers, of which there were none.

Seed 400683 with `--slow-syncs 150`, replayed at 8d574ba, has the same cause. In a 3 s outage each of
three clients sent about 1,500 bodies of one call, with at most 3 KiB in flight. No window in bytes
would have stopped that.

## Options

The figure is that test's new answers in its last second, on a shared machine.

| Change | Runs | Least | Most |
|---|---|---|---|
| None | 8 | 0 | 227 |
| The gap follows the wait of the oldest body that no later one has overtaken | 6 | 152 | 425 |
| That, and halving the window past 200 ms of queueing | 6 | 14 | 114 |
| The gap, and shedding calls queued for 1 s while past capacity (**chosen**, e1f07a7) | 184 | 121 | 890 |
| All three | 40 | 14 | 147 |

Halving was my wrong guess. The delay here is the disk's, so a smaller window removes little of it
and most of the answers. It was one line and was never committed.

A smaller first window was not tried, as it would slow the start of a sale. The chosen change does
nothing until a body has waited 50 ms, and full bodies never wait for the gap.
`Batching.ASaleStartsAtFullSpeed` starts a channel at 40,000 calls a second against a fake group,
and no call waits more than 1 ms to leave.

The 184 runs passed in a row, six or eight at once, at load averages of 16 to 26 on 32 cores. With
the change applied to 8d574ba, a client in seed 400683 sends about 140 bodies and the seed passes.
With the simulator's progress limit lowered from 3 s to 1 s, 12 of 3,000 slow-disk seeds missed it
before the change and 7 after.

The test proved its overload by expecting under 1,000 answers in that last second. That held only by
its phase: in 48 runs the second before had 361 to 1,444, and over 1,000 in 32 of them, so a slower
start would have failed it. It now holds the mean of all four whole seconds to the same bound (590 to
881 in those runs, deviation 62), and wants an answer in each of them instead of only the last.

## What is left

- A client whose calls time out within 50 ms never sees a wait that long, and still sends small bodies.

## Review of the changes for full networks

Read: 06ab24b, a9528e5, 9087e9d, 47425a6. Nothing was found that gives a wrong answer or loses data.

| Finding | State |
|---|---|
| The pool reserved a bucket for each KiB of `retained_bytes`: 8 GiB at the largest setting | Fixed |
| The pool relied on a multimap's `find` returning the first of equal keys | Fixed |
| A spare's byte budget also applies when a keeper is dead. Once it is spent, the times at which a replier asks put the spare's start at about 170 ms, and all spares' at about 300 ms | From reading, not measured |
| Nothing spaces out hand-overs for crowding. If leading is what crowds a replica, leadership could move every 1.2 s | From reading, not seen |

With relief turned off, all six cases of `crowding_test.cpp` fail. The changes to the simulator's
scripts in b3e73f5 only add or tighten assertions. The real replier tests assert what they did
before, a wait under 3 s, and print the rest. The limits of 250 ms and 1% are asserted only in the
simulator.

## Seeds

| Seeds, at a2dc6f2 | Failures |
|---|---|
| 500,001 to 540,000 | None |
| 400,001 to 410,000 with `--slow-syncs 150` | None |
| 600,001 to 610,000 with `--narrow-links`, queues unbounded | 600007, 607994, 609112 |
| 600,001 to 620,000 with `--narrow-links`, queues of at most 500 ms | None |

In those three, a link still held 3.5 to 9.1 s of datagrams when it was widened, and went on
delivering them at its old speed. So a dead replica was heard for longer than the limits allow for
replacing it. The first fix capped the queue at 500 ms, which also took seconds-old datagrams out of
every run. Now the queue is unbounded again, and a widened link delivers all of it at once. Each seed
plays as it first did until the healing, and the limits run from the same instant.

That found two more failures in the same 20,000 seeds, 609259 and 611712, both the product's. The only
peer that still had the entries was heard but could not be reached, and the peers with a snapshot had
timed out once in the last 5 s. Catch-up asked the first again and again. It now turns to whichever
failed longer ago. After that, seeds 600,001 to 660,000 with `--narrow-links`, 700,001 to 740,000, and
800,001 to 810,000 with `--slow-syncs 150` all passed.

## How long a crowded leader stays

To stop the lead going round, every new leader was first made to stay 5 s, and `crowding_test.cpp`
waited 5 s before it narrowed a link. That hid a loss: a crowded replica that won an election kept
the lead 5 s instead of 1.2 s. Only hand-overs can form a loop, so now only an heir stays 5 s. The
two scripts have their first timing again, and a third covers the heir.

## Two overloads that did not end

**Calls that were all too old.** In [finding 28](independent-check-7.md) a group that could sell 1,000 of 40,000 requests/s went on committing, and answered
none for over 20 s. The checker suspected the leader's pool, and it was the client. Purchases are never shed, and nor is anything once answers are 100 ms apart, so its queue
became as old as the timeout. Each call then left with milliseconds to live, and its timeout made room for the next. A fake group that answers five bodies a second showed the same: no answers.

| Option | Result |
|---|---|
| Newest first whenever the oldest has used half of its time | Not built. After an outage of over half the timeout, it would let calls time out that are all answered in order |
| **The same, only while calls do time out** | Over half of the fake group's capacity is answered. The checker's run kept 1,000 to 1,500 answers/s |

**Shedding that fed itself.** Past capacity the queue is kept to 10 ms. But a body may wait 15 ms to fill on a queued path, and 50 ms on a long one. So the oldest call
was always too old, the next was shed, and that renewed the overload. After a rush on an 80 ms path, a client answered 1,092 of 2,000 calls/s with its window open, and now
over 1,900. I found it by accident, as a figure that a change to the window did not move.

**A path that suddenly grows long** does shrink the window, as suspected: 204 of 5,000 calls/s at 300 ms. I tried taking the delay for the path's after eight rounds at the least
window. It also took a real queue for one, and `Allowances.LostCapacityQueuesWithinABound` failed, so it was never committed. The rate is back within 70 s, once the old round trip is forgotten.

## Details that the manual leaves out

As they stood at 66795804.

- *Overloaded disks.* A log takes only as much as its disk has lately written in 100 ms, or in four times what a small write and its sync
  take, if that is longer (`pace/disk.h`). The rest waits in the leader's pool or a follower's window, and there it counts as a queue. So an
  overloaded disk slows the group to its rate, and commits keep coming. Each purchase is written twice, to the log and to a checkpoint, so
  that rate is about half of the disk's. If a checkpoint has taken over a second and the log is more than half full, the log rests between
  writes, for up to 200 ms. The checkpoint then gets more of the disk, and ends before the log is full. The rests follow the time that the
  log's own writes take. So once a checkpoint has taken 0.5 s, the log also rations the last eighth of its room, at a rate that would last
  as long again. The group then sheds its excess instead of pausing.
- *Overloaded disks.* A leader that waits for its disk in this way does not hand over, since its heir would do the same. But if the logs of
  a quorum of followers take all that they are sent, the leader's disk alone is slow. It then lets them run ahead, and hands over. A
  follower whose log had no room counts as slow for 2 s, and for up to 12 s if that went on. Slow syncs alone do not count. During the first
  12 s of a checkpoint the leader cannot tell, because the followers may not have begun theirs. Neither wait applies once its own log has
  been at its bound for 2 s, while a quorum of followers synced every write within 12.5 ms. A small write that waits behind the replica's
  own checkpoint counts for at most 50 ms. So a disk that begins to answer late during a checkpoint passes for a full one until that ends.
- *The path of a record.* A burst of several frames is synced in parts, after each 100 ms of writing, so that commits go on while a slow
  disk works it off. After a large write that was slow, the writer now and then times one small write, which tells a full disk from one that
  only answers late.
