# Full queues on a machine that seldom runs its replicas

**The problem.** [The seventh check](independent-check-7.md) saw one failover in about a hundred take over 3 s behind two links of 20 Mbit/s (findings 31 and 32).
The simulator never did, and [the last attempt](slow-link-margin.md) ended with a guess.

## The evidence

A scratch build logged each change of a door, its reasons, and the bytes of each kind of message, beside the real queue's length every 100 ms. Four loaded groups shared
14 cores with 14 busy loops, and two followers of each were narrowed twelve times. That took two minutes, and showed queues of over 2.4 s twice. There were three causes.

| Cause | How it showed |
|---|---|
| A third door shut, for as little as 30 ms. A replica that waits for a core sees late statuses too. With three shut, clients sent to **all**, the two slow ones included | Both long queues grew while their doors were shut, just when a third was |
| A queue that drained was taken for a longer path. That was the guess | The door opened with the replica still far behind, in both |
| A replica that is not running cannot shut its door | Gaps of 100 to 180 ms between turns. Each 100 ms is 1.2 s of queue |

The simulator lacked only the pauses. `FullQueues.OnABusyMachine` stops each replica for half of the time, one pause in twenty for 100 to 200 ms, and failed at once.

## The changes

The longest silence in seconds, on 56 seeds of that script, and on 112 for the last row. Each row adds to the one above.

| Change | Median | 90th | Worst |
|---|---|---|---|
| Before (2214a8f) | 2.06 | 3.02 | Over 4 |
| A falling delay is no path. Only as many doors are overruled as a majority needs | 2.04 | 2.96 | Over 4 |
| Peers shut the door of a follower that has been silent for 50 ms, and one that hears only clients shuts its own | 1.78 | 2.47 | 2.76 |
| What gathered during a pause no longer counts as the link's rate | 1.80 | 2.33 | 2.75 |
| A foothold needs repairs to have filled the link lately, not at that very moment | 1.80 | 2.27 | 2.61 |
| A follower on a full link takes the foothold after 200 ms, if its pace is hopeless | 1.56 | 1.92 | 2.38 |
| The choice of doors below (3e3c101) | 1.53 | 1.95 | 2.81 |

Without pauses the median fell from 1.40 to 0.92 s. On real processes, with the first six rows, the longest queue of those 48 rounds was 0.92 s.
So the two causes that the real runs showed best hardly moved the simulator, whose clients never pause. Both kinds of evidence were needed.

## Which doors to overrule

| Option | Result |
|---|---|
| Those with the shortest queue, from a new field in `Door` | No better than the next, on 112 seeds, so dropped. That was wrong: see below |
| Those that answered last, or shut last (**f98dd2b** has the first form with the second as a tie-break) | When all four paths grew by 160 ms, each client skipped another pair. So every replica missed bodies, and 11 seeds of 112 waited over 1.5 s, against none before |
| All but those that recent answers call unhealthy (**chosen**, 3e3c101) | Clients agree, since they hear the same answers. If nothing sets a replica apart, they send to all as before |

Single answers had to be averaged: a slow replica is called healthy for a moment whenever it reaches an old goal.

**That was not enough.** [The eighth check](independent-check-8.md) still saw 3.00 and 3.01 s (findings 36 and 37), each with about 250 ms of the load in one queue.
So the scratch build also logged what each client skipped, over 60 narrowings. In two of the four worst, three or more doors were shut and no answers came, or they named the wrong replicas.
Clients then sent to all. Reading the code showed that the leader's door alone did the same. The doors' own reports of their queues were what I had dropped, and they
now come first (af0f946). On 56 seeds the median is 1.27 s and the worst 2.46. With one pause in five a long one, the worst is 2.76 s, where 4 seeds of 112 had been over 3 s.

## Also tried

| Option | Result |
|---|---|
| A source serves a repeated request once a turn | No change on 56 seeds, so dropped |
| A door stays shut for 300 ms after repairs last filled the link | No gain, and a healthy follower on a busy machine stayed shut for seconds |
| Clients ask each replica for receipts | Not built. It costs datagrams at all times, and a far follower would look stalled |

## A long outage

[The eighth check](independent-check-8.md) kept the power off for over 5 s (finding 34). Nobody was there to shut a door, and the clients' trickles together exceeded the link.
Now a client in an outage sends bodies only where it hears somebody. On the new script the worst of 14 seeds had been 5.5 s, and the worst of 28 is 2.5 s.
My first version took any idle client for one in an outage. `Doors.TwoPeersWhoseStatusesComeLate` caught that.

## A starved flush

The same runs had silences of 2 s with no fault at all. Three logs were full, and their checkpoints' flushes ran at the lowest priority. Flushes now run at the usual one.
At 400,000/s, in five pairs, the p99 was 9.9 to 12.2 ms before and 9.2 to 11.5 after.

## What it all costs

2214a8f and af0f946 in turn, three pairs of 8 s on one machine.

| | 2214a8f | af0f946 |
|---|---|---|
| p99 at 400,000/s (ms) | 14.8, 9.3, 11.0 | 11.5, 10.3, 12.6 |
| Answered at twice the capacity (%) | 76, 80, 81 | 78, 81, 73 |
| Purchases' p99 then (ms) | 55, 51, 52 | 53, 51, 54 |
| Longest silence in `faults.toml` at 100,000/s (ms) | 259, 279, 263 | 256, 277, 275 |

[On separate machines](independent-check-8-machines.md) the p99 was the same, and a cost in the p99.9 is not excluded.

## Left

- A link that narrows still takes in about 70 ms of the load, and up to 130 in those 60 narrowings even with its door obeyed. Clients sometimes know 60 ms sooner, from answers,
  and could stop then. That would cost a repair whenever a replica lags, so I did not try it. Nothing bounds the queue if the clients themselves do not run.
- With gaps of 100 to 460 ms between turns for seconds on end, and empty queues, one real failover took 3.29 s. No timeout of 250 ms survives that.
- A full log still orders nothing until its checkpoint is written. With five replicas and four busy loops on two cores, that took 3.0 s (finding 35).
