# Where a request waits

**The problem.** On ordinary virtual machines the median was five times a probe's round trip with a sync, and nobody knew where the time went.
Each reply now carries the time of each stage, and the client adds its own.

## The roofline

A request makes four trips and two syncs in a row. A probe makes two trips and one sync, in 3 to 4 ms on these machines, so 6 to 8 ms is the least.
At 200,000 a second a replica takes in 130 MB and 11,000 datagrams a second, and uses 4.3 µs a request; at 350,000, 230 MB, 10,500 and 3.2 µs.
The machine's tunnel uses about 1.9 of its 4 cores at that rate, and the replica 1.1 to 1.2.

One group on 4-core machines, 50 clients, in milliseconds:

| | Body | Trips | Entry | Append | Log | Mark | Commit | Apply | Keeper |
|---|---|---|---|---|---|---|---|---|---|
| 200,000/s, the median | 3.5 | 3.2 | 2.0 | 0.1 | 1.4 | 0.6 | 1.4 | 1.4 | 0.9 |
| The slowest 1% | 3.9 | 13.5 | 4.3 | 0.9 | 1.8 | 0.7 | 1.9 | 2.1 | 9.2 |
| 350,000/s, the median | 3.3 | 4.2 | 3.2 | 0.4 | 2.2 | 0.7 | 2.4 | 3.5 | 2.6 |
| 400,000/s, the median, at capacity | 5.2 | 8.3 | 6.3 | 2.3 | 4.5 | 0.9 | 7.4 | 8.9 | 7.5 |

No stage dominates. All of them stretch together, because the machine is short of processor time: at 350,000/s the replica's thread ran for 45% of
the time, and waited for a core for 40%. The tail is loss. One body in a hundred misses the leader, which shows under trips, and three in a hundred miss a keeper.
So the 99th percentile is a repaired request, about 13 ms above the median, and 20 ms would need a median of 7.

## Tried

Runs of 10 to 12 s on one set of machines, one each. Two runs of one build differ by up to 6 ms in the median at 350,000/s, chiefly by which machine leads.
Anything smaller below is no proof.

| Change | Rate | Before: p50, p99 | After | Kept |
|---|---|---|---|---|
| 8,000 bodies a second and gaps up to 10 ms, for 12,000 and 5 ms; these two are from different sets | 200,000 | 22.7, 74 | 16.1, 39 | Yes |
| 6,000 bodies a second | 200,000 | 16.1, 39 | 16.8, 37 | No |
| Hot threads 15 steps of `nice` ahead | 350,000 | 36, 121 | 22, 45 | Yes. A later pair showed nothing: 22.0, 65 without and 22.7, 81 with |
| Time slices of 200 µs instead | 350,000 | 36, 121 | 27, 65 | No |
| Both | 350,000 | 22, 45 | 28, 78 | No |
| A second replier at once | 400,000 | 328,000 answered | 245,000 | No: its datagrams cost more than it saves |
| Repair that allows 5% needless requests, not 1% | 200,000 | The slowest 1% wait 14 ms for a keeper | 9 ms | Yes |
| The leader's room halved or quartered | 350,000 | It kept the most | It still did, or its peers overflowed | No. It never trails its own commit, so it now gets 0.6 of its peers' room |
| Entries every 1.2, 2 or 4 ms | 400,000 | Medians of 52 | 60, 52 | 1.8 ms |

That left the build about level with 14945a9 on the same machines.

## Past capacity

On 25 machines, offered 2,000,000/s; 14945a9 answered 1,683,000. Two runs of a build are on one cluster, and the second always did worse.

| Build | Answered | Median (ms) | 99% of refusals within | Longest silence |
|---|---|---|---|---|
| 99455dc | 1,447,000 | 136 | 2.0 s | 652 ms |
| Needless repairs cut to 0.5% while full | 1,655,000, 1,416,000 | 102, 400 | 1.4, 4.9 s | 311, 787 ms |
| And doors shut on a peer's word at 150 ms of queue, not 40 | 1,720,000, 1,541,000 | 107, 467 | 1.7, 3.0 s | 57, 422 ms |
| And a target queue of 7 ms, not 12 | 1,587,000, 1,493,000 | 72, 77 | 57, 58 ms | 23, 26 ms |

The controller reads the least wait of the quorum's middle member, while a request meets the mean wait of its slowest keeper. So 12 ms there were 100 ms
for callers, and enough to shut doors. I kept the last row, which gives up some rate for steadiness. At 1,500,000/s it took the median from 45 to 49 ms down to 31 to 37.

Five copies at 1,000,000/s had the same p99 as three (45 ms), with a keeper stage of 0.3 ms for 1.7. So the threshold for thinning looked too low, but more copies gained nothing below.

## The second attempt

Runs of one build differ more than most changes do. So a scratch build switched variants by the wall clock, every second or two, and the seconds were sorted afterwards.
The figures are means of the middle half of the seconds and groups: 6 for one group, and 12 to 25 for three or five. Differences under 1 ms in the median or 4 in the p99 are noise.
Rates are for each group. What the scheduler gained is in [cores](cores.md), and it was the most.

| Change | Rate | Before: p50, p99 | After | Kept |
|---|---|---|---|---|
| **Keepers** | | | | |
| The leader's share follows its syncs and intake | 300,000 | 25.4, 55 | 22.7, 47 | Yes |
| And starts from 0.9 of its followers' room, not 0.6 | 300,000 | 22.7, 47 | 21.7, 45 | 0.8 |
| And may also fall below that; or shrinks sooner with its queue | 300,000 | 21.3, 42 | 21.4, 43; 22.4, 45 | No |
| A keeper's stall counts up to 40 ms, not 12 | 300,000 | 20.1, 41 | 19.7, 36 | Yes |
| Shares dodge a keeper that trails at this moment | 300,000 | 22.3, 42 | 22.9, 45 | No |
| Four copies; five | 100,000 | 14.3, 27 | Five: 14.3, 27 | No |
| | 200,000 | 17.5, 31 | 18.0, 30; 18.3, 33 | No |
| A spare after 3 ms, not 15 | 200,000 | 17.5, 31 | 18.3, 33 | No |
| **Datagrams** | | | | |
| Cores go only to keepers and the leader, which passes them on with its append | 200,000 | 15.2, 30 | 15.5, 29 | No |
| | 300,000 | 18.8, 37 | 18.5, 37 | No |
| One replier for 80 ms at a time, and statuses only to it and the leader | 200,000 | 15.2, 30 | 15.8, 33 | No |
| Both | 300,000 | 18.8, 37 | 18.8, 39 | No |
| 12,000 bodies a second; 6,000 | 300,000 | 17.9, 35; 23.4, 44 | 19.2, 49; 21.5, 40 | No |
| The gap counts only clients that use it. With one client a machine, the benchmark has 50 more for its repeats | 20,000; 200,000 | 10.8, 19.9; 17.4, 31 | 10.5, 19.0; 16.4, 31 | Yes: the median fell at all four rates |
| 16,000, with the lone repeats sent through relays | 200,000 | 19.7, 36 | 19.4, 36 | No |
| Entries every 0.9 ms; every 3 | 300,000 | 17.0, 33 | 15.7, 32; 17.0, 32 | No |
| **Loss** | | | | |
| The leader asks for an offered body at once, three runs | 150,000 to 300,000 | 14.7, 29; 21.7, 43; 18.8, 37 | 14.9, 30; 20.7, 39; 19.6, 40 | No |
| A parity with nearly every append | 300,000 | 21.7, 43 | 21.5, 41 | No |
| A standby after a round trip and 0.5 ms; and 15 | 300,000 | 22.3, 42; 22.1, 43 | 23.8, 45; 23.1, 54 | No |
| **Quick machines**, told by the time that a request takes to apply | | | | |
| Only they reply, two runs | 300,000 | 26.6, 51; 22.1, 43 | 22.5, 45; 22.2, 44 | No |
| And the quickest leads, in whole runs | 200,000 | 16.0, 29 | 16.1, 29 | No |
| A turn sends replies and statuses before it reads bodies | 300,000 | 21.7, 43 | 23.4, 48 | No |
| **Near capacity**. In thousands answered by five groups, where 2,200 were offered | | | | |
| Entries every 3 ms, not 1.8 | 350,000 | 27.4, 60 | 26.2, 55 | Yes, growing with the load to 3.6 ms |
| Entries every 4 ms | 440,000 | 1,944 | 2,018 | |
| A spare after 60 ms; a standby after 20 | 440,000 | 1,944 | 2,006; 1,947 | Yes, while the group sheds |
| All three | 440,000 | 1,944 | 2,084 | |
| **Bounds**, which cannot ship | | | | |
| No mark, where it shared the log's volume; where it had its own | 300,000; 100,000 | 17.0, 33; 14.3, 27 | 14.8, 29; 14.2, 30 | |
| No checkpoints | 300,000 | 20.1, 41 | 19.5, 34 | |
| No loss, in whole runs | 200,000 | 13.1, 26 | 12.0, 24 | |

**What that says.** Every timer is at a flat optimum: what a shorter wait saves, the extra wake-ups take back. At 100,000/s a machine is already 2.1 cores busy, and at 300,000/s 2.7.
Of those the replica has about 1.0, the tunnel's process 0.45, and kernel workers and interrupts the rest. Both builds that saved datagrams sent them in the same turn as others, or moved them to the leader, and gained nothing.
Loss costs 2 ms of the p99, not 13: the slowest 1% are mostly requests that met a machine while it stalled.

Bodies on disk before their entry were not built. They could save part of the log's 1.1 to 2.1 ms and the mark's 0.4, and need a new kind of record.

**The regression against 14945a9** was chiefly the leader's share. With the best machine leading, one group answered 424,000 of 550,000/s against 544,000, as that machine took in 212 MB/s against 491.
Five groups offered 2,000,000/s answered 1,617,000 before these changes and 1,851,000 after, and 14945a9 1,795,000.
With the rows for a full group it was 1,967,000 and 1,985,000, against 1,815,000.

## Noticed

- In most runs of either build, the second second has a p99 of 60 to 200 ms. That was the benchmark's haste: replicas were still touching `warm_bytes`, which took a quarter of a core. Runs that wait for it seldom show it.
- The probe is no light load. Its 5,000 synced bodies a second into each group took the p99 at 1,000,000/s from 34 ms to 60, and 14945a9's to 66.
- At capacity the balancer made things worse: 1,396,000 answered of 1,500,000, against 1,484,000 with it off. A full group serves less than it is offered, so it looked
  as if it had room, and got more events. A group that has been full in the last 5 s now gets none. That may be too strict: afterwards `moving-demand.toml` stayed at 1.5 times the mean for the 7 s that were left of its run.
- With the leader killed at 1,000,000/s, the silence was 390 ms, but the p99 stayed over 250 ms for 5 s, and 130,000 calls were shed. Resends were still paying
  off a debt from the outage, which a live grant now clears.

## The last measurements

figures-of-0.2.0.md has them. Sets D and E ran 0bf3e2e, but for E's last three pairs at 1,500,000, its five copies, its control and the cut-off. Those, set F, the twenty groups and the peer ran 0984a06, which differs only in
how it treats relays, shut doors and hollow replicas. The one-machine rows ran the code of 0bf3e2e. D and E were loaded at the same time, while other machines ran simulator seeds, so they may have slowed each other.

- **On the weakest set this build answered 9 to 11% less than 14945a9** in two of three pairs of 60 s, and the same in the third. On E it answered 9 to 13% more. I do not know why D differs.
- Ten minutes at 1,250,000 on D answered 1,120,000 to 1,190,000 in each minute, with no drift. Its check never ended. Nor did that of the ten minutes on F, where the kernel killed the merging process for its memory (8 GB), so the cause was probably the same.
- After an upgrade, on one machine with `cluster up`'s settings: 14945a9 answered 286,000 to 373,000 of 400,000 a second, and this build then answered all on the same data, with a median of 0.05 to 1.9 s. Both passed the check.
  Both were past that set-up's capacity. The long waits are probably the excuse that a restart gives.
- On the final code, 126,000 random seeds passed, 100,800 of them with rollbacks, and so did 100,800 with moves. Of 15,547 runs of the scripts on 100 seeds each, 11 missed a limit, against 6 of 11,847 at 14945a9.
  Six are in the new scripts for rushes. Three are failovers of 3.06 to 3.35 s.
