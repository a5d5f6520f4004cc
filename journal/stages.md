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
| Cores in bulk between replicas; statuses only to the replier | | | | Not built |

**The result is no gain in the headline.** The new build is about level with 14945a9 on the same machines; docs/performance.md has the pairs.
Its gains are with many clients and uneven demand.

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

Five copies at 1,000,000/s had the same p99 as three (45 ms), with a keeper stage of 0.3 ms for 1.7. So the fixed threshold for thinning is too low for these machines. I did not replace it.

## Noticed

- In most runs of either build, the second second has a p99 of 60 to 200 ms. It is when all replicas write their first checkpoint, but I have not shown that to be the cause.
- At capacity the balancer made things worse: 1,396,000 answered of 1,500,000, against 1,484,000 with it off. A full group serves less than it is offered, so it looked
  as if it had room, and got more events. A group that has been full in the last 5 s now gets none. That may be too strict: afterwards `moving-demand.toml` stayed at 1.5 times the mean for the 7 s that were left of its run.
- With the leader killed at 1,000,000/s, the silence was 390 ms, but the p99 stayed over 250 ms for 5 s, and 130,000 calls were shed. Resends were still paying
  off a debt from the outage, which a live grant now clears.
