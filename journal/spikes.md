# What makes the slow seconds on separate machines

On quiet hosts one group at 380,000/s had a p99 of 14 to 17 ms in most seconds, and 20.9 ms over the run.
A scratch build logged every body that took over 25 ms, with the time of each stage, and the clients
logged their waits in the first seconds. Sorting those lines by time showed separate causes.

| Seen | Cause | Done |
|---|---|---|
| One client's bodies waited 30 to 110 ms for an entry, while others' did not | Its path to the leader stalled. Followers offered eight bodies a round, and rounds backed off to 25 ms, which is fewer than one busy client sends | Each body is offered once, promptly (83d417a). Simulated with that path cut, the p99 fell from 260 to 655 ms to under 25 |
| 6,000 to 12,000 bodies in each of a run's first 20 ms, against 1,300 later | A client with no measured round trip had a gap of zero | It assumes 4 ms, or its wait so far (67c37f1) |
| On 1 Gbit/s links, five copies for the first 50 to 100 ms of a rush | Pressure was counted at apply, behind the queue that it should prevent, and its threshold was above such a link's speed | It is counted on arrival, from 80 MiB/s (dc32d7e). In single runs on a busy machine, the worst wait of the first 200 ms went from about 100 ms to 41 and 71 |
| One replica took in 83 MB/s and the others 108, on equal links | A turn that was preempted between the clock and the socket made the empty path look quicker than it is, so the replica thought itself crowded for seconds | Each status is timed by itself (857d738). At 150,000/s on those links the p99 went from 24 to 7.6 ms, one run each |
| Spells of 3 to 8 s of shedding at 2,000,000/s | The allowance for slow syncs kept clients at full rate while the network was full, with 200 ms in flight | It stops while a replica says that it stays crowded (192b6d3) |
| All of one replica's bodies waited 20 to 25 ms, a few times a minute | The whole machine paused. A spare steps in after 15 ms | Nothing. Earlier spares cost more than they gain ([full-network.md](full-network.md)) |

## The allowance

| At 2,000,000/s, in this order | Shed |
|---|---|
| Three runs of 60 s, with the allowance | 4.7, 5.0, 4.3% |
| 30 s each: without, with, without | 1.4, 7.7, 2.6% |
| 20 s each: guarded, guarded with a clamp, without; then the first two again | 3.5, 3.0, 3.5; 3.3, 2.9% |

The clamp shrank the window from the bytes in flight instead of from its old size. Its gain is within the
noise, and it would shed sooner on slow disks, so it was left out. The guard in that row acted on any
request for relief. That also fired during restarts, so the committed one needs four crowded periods.

## Probes after a stall

67c37f1 shifted one seed of the mute-replier script to 265 ms, past its limit of 250. Over 600 seeds the
weakness was plain: the longest wait had a p99 of 253 ms and a maximum of 317. Back-off and round trips
from the stall outlived it. With both forgotten when answers resume, those figures are 184 and 268 ms.
So the limit is still passed now and then. Ending the back-off after any 35 ms gap made a
restart on slow syncs shed calls, for a reason that was not traced, so it takes a gap of 100 ms.

That change in turn shifted a seed of the script with a hung leader on 150 to 350 ms disks, which failed
10 seeds in 300 before it. A keeper whose disk hangs is still heard, so spares began only after apply.
Starting them at a lag of 250 ms leaves **3 failures in 300**. A longer time for the hand-over did nothing.
Both misses were later traced to the client: see [late answers](late-answers.md).

## Open

- A run on a cluster that has already served one has a first second with a p99 of 80 to 190 ms in all five
  groups. A fresh cluster's is like its other seconds. This is a rush after a lull, so it matters.
- On capped links, most runs have one second with a p99 of about 27 ms, near the 14th.

## Wrong guesses

- **That separate loads were separate.** One group's floor was 400 MB/s alone. Beside a run on 25 other
  machines it lost 8% of copies at 300. The machines share hosts, and a run is only as good as its
  neighbours allow. Every run in the table above had a smaller load beside it for part of the time.
- **That 4-core replicas would do.** They take in as much, but apply then competes with the network for
  cores. In one run, groups of 4-core machines had a p99 of 50 to 100 ms in most seconds, and 8-core groups 20 to 45.
- **A growing table on the apply thread.** Spikes came 1.2 and 2.4 s into two runs. On one machine the same
  load has no apply batch over 2.5 ms, so the cause is elsewhere, and unknown.
- **Datagram counts.** A machine carried 40,000 small datagrams a second each way with a p99 of 4 to 5 ms. One pair
  carried only 68 MB/s of large ones. Bytes are what is scarce.
