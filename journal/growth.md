# From 5 groups to 20

## The problem

Twenty groups should answer 3.6 times what five do. Groups share nothing but the clients and the network, so those
are the two suspects. The figures are 1.8 times at a p99 of 50 ms and 2.4 times at
the most, and no rate met 20 ms. All of them are of commit 35537f1, within 35 minutes.

There was an earlier attempt, and **its figures were lost** in a shutdown before they were written down. What survives is
commit 1c4d4ec and its reason: with 20 groups each client's bodies are small, and a group's queue comes from their number.

## The network slowed when the cluster grew

The five groups ran first, with 50 two-core clients. Then 75 replicas were added, and the clients were replaced by 75
four-core ones. The floor tool got one addition, a count of the bodies that took over 20 ms, so that its senders could be summed.

| Groups loaded | Offered (MB/s a group) | Bodies over 20 ms | Copies lost |
|---|---|---|---|
| 5, before growing | 300, twice; 350 | 7.1% and 0; 1.0% | 0.03% at most |
| | 400; 450; **500** | 0 | 0.03% at most |
| | 600; 700; 800 | 1.4; 81; 96% | 0.3; 4.7; 14% |
| 20 | 200; **250** | 1.05; 0.05% | 0; 0.1% |
| | 300, twice | 6.1%, 30% | 0.7%, 2.4% |
| | 400; 500; 600 | 70; 97; 99% | 9; 26; 38% |
| The first 5 of the 20, with the rest idle | 500; 600 | 98; 99% | 31; 42% |

So a saturated machine took in about 680 MB/s before, and 350 to 370 afterwards. Tessera followed it. A saturated replica
took in 491 MB/s before, 304 as one of 20 groups, and 290 as one of the first five groups, loaded alone afterwards.

| Load | Requests/s a group | p99 (ms) | Bodies/s a group | Requests a body | Cores: replica, rest of its machine | Cores of a client's machine |
|---|---|---|---|---|---|---|
| 5 groups, 50 clients | 400,000 | 16.9 | 21,000 | 19 | 0.87, 1.42 | 0.5 of 2 |
| 5 groups, 50 clients, saturated | 726,000 | Infinite | 16,600 | 47 | 1.33, 1.46 | 0.5 of 2 |
| 20 groups, 75 clients | 200,000 | 25.4 | 23,200 | 9 | 0.67, 1.60 | 1.2 of 4 |
| 20 groups, 75 clients | 250,000 | 24.7 | 23,700 | 11 | 0.70, 1.59 | 1.2 of 4 |
| 20 groups, 75 clients, saturated | 441,000 | Infinite | 12,000 | 44 | 1.13, 1.56 | 1.3 of 4 |
| 5 groups afterwards, 50 clients, saturated | 418,000 | Infinite | 10,500 | 54 | 1.11, not sampled | Not sampled |

Cores are medians over the machines. With 20 groups, a replica's main thread never passed 0.39 cores nor its apply thread 0.45,
and no socket overflowed. The rest of the machine, which is chiefly the tunnel, took more than the replica, and about the same
at every load. That suggests a saturated tunnel. Time was counted by thread only, and no profile by function was taken.

**Why it slowed is not known.** Three things changed together: the clients' machines and where they were placed, the number of
tunnels on each machine (74 to 174), and the time. The runs also got worse over three minutes: 6,500,000/s had a p99 of 72 ms, and
5,800,000/s had 88 ms later. To separate these, start all the machines first, and load 5 groups and 20 in turn.

## Clients make bodies small

A client batches for each group apart. Four times the load needs more clients, and each then has less for any one group. Five groups
show that alone, at 2,000,000/s from the same 50 machines, before the network slowed:

| Clients | p50 (ms) | p99 (ms) | Bodies/s a group | Requests a body | Datagrams/s into a replica |
|---|---|---|---|---|---|
| 50 | 8.5 | 16.9 | 21,000 | 19 | 25,000 |
| 100 | 10.6 | 23.1 | 26,700 | 15 | 31,000 |
| 150, three runs | 12.4 to 12.9 | 43.4, 25.2, 30.3 | 31,500 to 34,600 | 12 to 13 | 36,000 to 39,000 |

The bytes are the same in all three. This probably explains why 20 groups were no quicker at 4,000,000/s than at 5,000,000:
the number of bodies was the same.

| Option | Result |
|---|---|
| Let a body wait longer while its group queues (1c4d4ec) | Kept. With 150 clients the median second's p99 fell from 32 ms to between 25 and 29. See [late keepers](late-keepers.md) |
| Fewer, larger clients | Worse here. Fifty had a p99 of 135 ms at 5,000,000/s, against 24.7 for 75, though two minutes later. At 8,400,000/s each sent 537 MB/s from one thread, and the generator fell behind |
| Send each event's buyers to a few clients, so that a client talks to few groups | Not built. It is the web tier's choice, and would keep bodies as large as with five groups |

## The balancer was a third suspect

We found later that [it took a stall for a change of demand](balancer-churn.md). In a model, stalls that left the busiest of five groups at 1.2 times the mean left the busiest of twenty at 1.8.
The runs above had no balancer yet, but those of d131133 had.

## What four times the clients cost 0.3.0

Twenty groups need four times the clients, and every group hears from all of them. One local group shows that alone: `onsale.toml` at 180,000 a second for 6 s, on 32 cores, three runs each.

| Clients | p50 (ms) | p99 (ms) | Bodies/s | Through relays | Replicas' processor time (s) |
|---|---|---|---|---|---|
| 50 | 4.5 to 4.9 | 8.4 to 10.8 | 17,000 to 18,000 | None | 26 to 28 |
| 150 | 5.7 to 6.5 | 10.2 to 14.1 | 35,000 to 40,000 | None | 32 to 35 |
| 200 | 5.6 to 6.9 | 13.9 to 17.9 | 43,000 to 53,000 | 99% | 32 to 34 |

So 200 clients alone cost 1.6 times the p99, where the goal for twenty groups allows 1.5. Past 160 they send through relays, which may be much of the last step. We did not separate the two, and changed nothing.
Keep to 160 clients, or give each group a pool of gateways.

## Wrong guesses

- **That the hosts limit the sum of the traffic.** The floor's fall looked like that. But five groups alone, at a third of
  the sum, were no better off.
- **That 8,400,000/s was the place to start.** It was 3.6 times the five groups' best, and left few runs for the lower rates.
  Nothing below 4,000,000/s was tried, so the rate that 20 groups hold at 20 ms is still unknown.
