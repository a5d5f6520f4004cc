# What a group costs when it has little to do

**Problem.** A hundred idle groups took 10.5 cores. Ten groups on three shared cores showed where, in ms a second for each replica. The second column is from forty groups.

| Thread | Before | Wake-ups a second | After | Wake-ups |
|---|---|---|---|---|
| The replica's own | 13.6 | 193 | 1.27 | 8 |
| The mover, which looked at the state ten times a second | 0.74 | 19 | 0.08 | 1.4 |
| Apply, woken by those looks and for the load | 0.42 | 14 | 0.07 | 2 |
| Names and gossip | 0.51 | 2 | 0.48 | 2 |
| The rest. RocksDB and the log's threads sleep | 0.13 | 2 | 0.12 | 1 |

Nearly all of it was 40 statuses a second from each replica to each other. Memory was no problem: 8 MiB of its own for each replica, and 29 threads. Its log is written out in full at the start, so 500 replicas take 32 GB of disk at `cluster up`'s default.

| Option | Verdict |
|---|---|
| A longer heartbeat | No. Every failover would be slower |
| Only the leader beats, every 100 ms | Not built. A pause of 150 ms would then unseat it, unless its silence counted from the first call. With that rule the beat can be as slow as the statuses |
| The leader orders the rest | Not built. A follower that missed the order would take all its peers for dead |
| **Each status says when the next will come,** and any busy replica wakes all | Chosen. A peer's silence counts from the end of its excuse, so most rules about silence needed no change |

A replica that rests counts as alive, but its clock may be half a second old. So the leader orders nothing until it has heard a quorum anew. The followers get the same body and speak at once, so that costs the first call half a round trip.

## Figures

`scripts/bench-groups 100 --seconds 3` on an idle 32-core machine, with the data in memory, three runs in turn. The host was noisier for the second column.

| A hundred groups of five | a5724fcb | 86f070a6 |
|---|---|---|
| Idle | 10.2 to 10.7 cores | **1.31 to 1.43** |
| Idle, with live holds in every group | 9.6 to 10.6 | 2.6 to 2.8 |
| 10,000 calls a second: cores, and the p99 | 29 to 30, and 129 to 138 ms | 29 to 30, and 135 to 178 ms |

With live holds a group wakes every 900 ms for one entry. In the simulator a killed leader costs the first caller at most 100 ms, and a silent one 300. Without a caller it is replaced within 850 ms.

The same 10,000 calls a second from four clients, over more and more groups, in one run each:

| Groups | 1 | 5 | 20 | 100 |
|---|---|---|---|---|
| The clients' processor time for a call, in µs | 49 | 104 | 91 | 78 to 81 |
| The replicas' cores | 5.7 | 15 | 21 | 29, and the machine is full |
| Requests in group 0 that were not for its own events | 17 | 16 | 10 | 2 |

A call costs a client more once it is alone in its body, and nothing more after that. A client already sent to all groups in one system call. It polled every group's channel in each turn, and now skips those that have nothing due,
but that gained nothing measurable: a5724fcb took 80 to 83 µs. Group 0's further requests do not grow with the groups.

## Not done: a light load

A group with 100 calls a second never rests, and each call is alone in its entry. It costs each replica about 1 ms: seven wake-ups of its own thread, five of the log's and one of apply.
If followers spoke only to the leader, and that gave all answers, we reckoned that 30% would go. It would change how followers judge each other and stand in for a replier, and 10,000 calls a second would still not fit 12 cores. Only a wait of tens of milliseconds for company would do that.

A group stays awake for a second after a request, so one call a second keeps it awake most of the time. A quarter of a second would halve that cost, but was not tried.

A client whose group is silent for 200 ms asks every other group for its events. That wakes them all.

## What the simulator found

- **With 2% loss a resting group sent a quarter of its old datagrams.** Nobody had a turn when a status was overdue, so a loss was noticed late. An excuse now books a turn for its end.
- **A stopped replica's last status passed for a standing queue,** if three reviews in a row read it. The group then lost its room for 0.7 s. One seed of `Stutters` met that once the timing had changed.
- **A `replace` that was cut short could jam the place.** The seeds had no load below 20 calls a second, so `--lulls` is new, and its seed 186 failed. When the leader stopped tutoring, the successor was level with the idle log, and
  passed for a learner. It got the vote under the old name, where nothing reached it, and every later `replace` refused it as a copy. A learner under another name must now follow the leader first.

Reading the code showed one more: the leader took the half second between two turns for arrears, so a rush that began in a rest would have been shed late.

## Details that the manual leaves out

As they stood at 66795804.

- *Rest (activity; when; effect).* Busy: It has had a request in the last second, has anything to apply or answer, is not ready, or misses a
  peer: All that hear it wake. Idle: None of those, but a peer is busy or has another last entry: It sends at each heartbeat. Resting:
  Neither: Its silence counts only once its next status is due, or somebody is busy.
- *Rest.* So a caller's first body starts the election timers, and without a caller they start within half a second. The leader orders
  nothing until it has heard a quorum anew, since an entry takes its time from their clocks. It wakes the group for each entry that ages
  live holds. A group does not rest if a round trip takes a heartbeat or more.
