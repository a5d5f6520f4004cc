# Who decides what clients may send

**The problem.** At 14945a9, 4,000 clients stopped a healthy group for as long as they kept calling. Three
quarters of the bodies were sent again, with six probes each. A group pays for each datagram, while every
limit was per client and in bytes, so the least windows, trickles and probes added up.

**The choice.** The leader issues one grant from the queue that a quorum reports: a window, a gap, a rest, an age
at which to shed, the open doors and each replica's share of payloads. It rides on statuses and on every
message to a client, and lapses in silence. All clients get the same grant, so the leader keeps nothing for any of
them, and a successor starts from the last one that it heard. That replaced the client's window, baseline, allowance,
doors, lateness and retry budget, and the replicas' lookout, pressure and crowding. Thin clients send once to a
follower, which packs their requests.

Receiving and unsealing on several threads was **not built**, so the two ways to make thin clients cheap were not
compared. Relays already spread that work over four machines. On separate machines the tunnels use more
processor time than the replica's thread, so I expect little there. On one machine the relays' threads are the limit.
The two pull windows were not merged either. The protocol names 144 constants, against 192 before and a goal of 130.

## Figures

One 32-core machine that others were using (load 12 to 27), `rush.toml`, one run each. Answers are thousands a second.
All passed the check.

| Clients | Offered in the rush | Answered in its seconds | 99% of refusals within |
|---|---|---|---|
| 4,000, at 14945a9 | 200 | Next to nothing, also afterwards | |
| 2,000 | 200 | 190, 200, 200 | None |
| 4,000 | 200 | 181, 204, 199 | 56 ms |
| 10,000 | 200 | 173, 192, 184 | 143 ms |
| 4,000; the generator fell behind | 1,000 | 208, 173, 276 | 409 ms |
| 4,000, retries after 100 ms, the leader killed | 400 | 200, 160, 259, 281 | 165 ms |

The rush starts 0.1 s into the first of those seconds. Each run was back at its 50,000 a second within one second. The p99 of the
lulls was 8 to 170 ms, before the rush as well as after it, so 20 ms within a second of the end is not shown.

At 400,000 a second, 16 clients were all answered, and 400 got 329,000. Five virtual machines answered 4,000 clients at 130,000 to 150,000 a
second, whether they were offered 200,000 or 600,000, with 26,000 to 35,000 datagrams a second into a relay.

## What failed on the way

| Tried | What happened | Now |
|---|---|---|
| Windows smaller than one call, for thousands of clients | They oscillated | A rest after each answer |
| A stall counted as a queue | Windows shrank, which ends no stall | Waits are taken as work is done |
| Growing fourfold each round | It overshot | 2.5 times what is used |
| The same 5 ms gap for any number of clients | Each sent seven bodies before a grant came back: a queue of 380 ms in the simulator | The gap grows with the clients, to 50 ms |
| A new leader judging relays by what it has ordered | It had ordered nothing, turned relays off, and got 2,000 multicasts | Relays stay on while there is a queue or a new leader |
| Multicast once all relays had failed | Five times the datagrams, at the worst moment | A relay that was heard, if the group sheds |
| Waiting while a relay says "pending" | One with a hung disk says so for ever (random seed 102) | A longest wait |
| Repeating a relayed body at a fixed pace | Behind 40 Mbit/s links each request left eight times, and the group stayed down. The independent check found it | Backing off, and a rest that grows while a queue stands |
| Resends outside the window | 7 MB went into a slow link in the moment that its door opened, and a failover took 4 s | They get one window a round trip |
| Believing any replica's grant | One behind a queue passed on old news as live | A grant ages in the queue, and a shut replica speaks only for itself |
| Sending as soon as any room came free | Each small answer made room for another small body | A third of the window first |
| Jumping to the idle window 100 ms after a queue | Clients with a backlog put 3 s into a slow link | Steps of 8% for 2 s |
| Each reply that waits for copies asking by itself | 10,000 statuses a second went into the slow link that it waited for: five failovers of six took over 3 s | They ask in step. One of seven did, in 4.2 s; 14945a9 took at most 1.3 s |
| Leaving a relay after a fixed time | With syncs of 300 ms, 77% of bodies were sent again | The grant says how long a commit takes |
| Cutting the window for any queue | On a starved machine it fell to one call: 5,000 answers a second of 50,000 | What is left at the least window counts as noise. Not measured afterwards |

## Left open then

[Relay metering](relay-metering.md) took up these, and replaced the rest.

Where links are the limit, thousands of clients still cost more than the excess. With 4,000 clients and 200 Mbit/s into each replica,
the seconds of a rush answered 5,000 to 25,000, of about 20,000; before the back-off, 100 to 13,000. With 40 Mbit/s they answered 0 to 3,400, of 4,000,
and the group took 4 s to recover. There one call from each client is already a second of the link. A grant cannot stop a first call, which leaves at once by design.
Both runs came before the last changes to the rest.

Of 25,000 random seeds on the final code, none gave a wrong answer, and five missed a time limit: 202962 (a follower appends nothing, and asks for nothing), 301104 with `--relays`,
and 400754, 401383 and 403597 with `--rollbacks` (a rolled-back machine does not catch up under load in 60 s). [Their causes](slow-seeds.md) were found later.

The timing scripts were not run on 100 seeds each after the change; at 14945a9, 6 of 11,847 such runs failed.
`OnABusyMachineTwoBehindTheWorstMakeTheMajority` was run on 31 seeds, and one took 3.6 s: the followers fetched an uncommitted tail of several megabytes.
