# Two rules of pace

**The problem.** Admission, shedding, detours, shares and fitness each had their own idea of lateness, and acted on each other. [Short gaps](pace-and-wait.md) made their shares swing.
A replica that stuttered kept its payloads, its replies and the lead, and one show's rush shed the calls of all others.

**In short.** `replication/pace` replaces all five. It hides stuttering replicas, and answers up to a third more on unequal machines, but 2 to 7% less where all links are full.
It is no shorter than what it replaces, the disk's pace only moved into it, and **the targets for the median and for the count of constants are missed.**

## What replaced what

| Now | Before |
|---|---|
| **Arrears:** how far the quorum has fallen behind its own usual rate. Calls may wait that much longer | Excuses for a standstill, a silence, shut doors, a flood that proved to be a path, and a light load's bursts |
| **The floor:** what cuts fail to shorten, by the least delay of each 50 ms | The detour's trial with its cases for spikes and turns, and the noise |
| **Weights** by the inverse square of a replica's present wait | Rooms that summed past lateness, at two speeds, and the leader's ease |
| **Delay,** a mean that each replica reports. Over twice the quorum's, it gives up replies, and after 0.6 s the lead | Two hand-overs, for crowding and for a narrow link |
| **Room:** no standing queue. It buys short gaps, a fourth keeper and a second replier | The worst queue, for the gaps alone |

A queue is already the sum of past excess. A room that summed it again made an oscillator, which is why the shares swung. A weight that follows the present wait does not.

## The candidates

The simulator's table of [unequal machines](pace-and-wait.md#past-the-capacity-of-unequal-machines): thousands answered a second of 16,000, as the mean of three seeds. Seeds differ by up to a tenth.
A scratch build switched between the rows. f6cac0f6 has the two losers, and the next commit reverts it.

| | Links of 25 MB/s | 50, 20, 20, 20, 20 | 30, 30, 30, 15, 15 | 40, 40, 15, 15, 15 | 25 µs a datagram | 15, 20, 35, 35, 40 µs | Three that stall |
|---|---|---|---|---|---|---|---|
| 0.4.0's protocol, from that entry | 11.2 | 9.1 | 7.4 | 7.1 | 16.1 | 7.7 | 11.0 |
| a378548f, short gaps on the old rules, from that entry | 11.1 | 9.1 | 7.9 | 7.4 | 16.1 | 8.2 | 12.6 |
| A window by feedback, and weights by the present wait | 10.4 | 8.6 | 10.2 | 7.5 | 16.1 | 10.0 | 13.9 |
| The window by the best recent rate instead | 10.1 | 7.8 | 9.8 | 6.9 | 16.1 | 12.1 | 14.3 |
| Weights that sum past lateness instead | 11.3 | 9.7 | 8.1 | 8.1 | 16.1 | 8.3 | 12.7 |
| The first, with 10 ms added to every wait while the group is full | 11.0 | 8.5 | 10.2 | | | | |
| With 28 ms | 11.2 | 8.0 | 10.2 | | | | |

c2b9e967 adds 7 ms, and had further changes to its room that were not run on this table.

The best rate wins where processors are the limit, and loses on every kind of full link, where it keeps a longer queue. Summed weights win on links that are alike, and lose a fifth where machines differ, which is the usual case in a cloud.
The losers ran only on this table, and not on the scripts.

## Stutters

In the simulator, with replicas stopped for 30% of the time in bursts of 2 to 10 ms, and a round trip of 3 ms. The p99 in ms, of two seeds:

| Nobody | One follower | Two | The leader and a follower, after the hand-over | All five |
|---|---|---|---|---|
| 11.4, 11.6 | 11.1, 11.1 | 11.0, 11.0 | 11.0, 11.1 | 18.8, 19.1, with no election |

The least wait of each 10 ms, which replicas already reported, does not show a stutter. The mean, weighted by time, is about 2 ms against a tenth.

## Real machines

One group, 48 clients, 1,472-byte datagrams and one disk, in runs of 4 s. **The host was busy:** its processors were withheld for 38 to 100 s in each 100 s, and the median sync went from 2 to 11 ms between runs.
So the table has the best p50 of three runs, with the p99 of each later second of that run. The last change to the fourth keeper came after it.

| Case | p50 | p99 of later seconds | Copies | A replica's µs |
|---|---|---|---|---|
| 400,000 a second, with 0.4.0's gaps | 10.6 | 18, 16, 16 | 3.0 | 3.4 |
| With half of them, as kept | 7.7 | 12, 13, 12 | 3.0 | 3.8 |
| With a third | 7.6 | 16, 12, 14 | 3.0 | 3.8 |
| With a fourth keeper always | 8.5 | 13, 15, 13 | 4.0 | 3.8 |
| 300,000, two followers stutter | 8.4 | 15, 19, 13 | 4.0 | 4.7 |
| The same without a fourth keeper, and with their replies | 10.2 | 18, 27, 37 | 3.0 | 4.8 |
| 300,000, the leader stutters. Each run had one hand-over | 9.4 | 13, 17, 17, 27 | 4.0 | 4.8 |

600,000 a second were shed in all three runs, with syncs of 13 to 31 ms.

A nearly final build, with this release's other changes, had three runs of 5 s at 400,000: a p50 of 7.3, 9.2 and 14.3, a p99 of 19, 23 and 42, and 3.5 µs. Their median syncs were 1.6, 2.2 and 4.2 ms, and the best run's later seconds had 11 to 13.
Each was followed by a run with two stuttering followers, and the 30 s allowed for both ran out all three times. Whether those runs hung is not known.

Shorter gaps than a half gain nothing, because more syncs are slower ones. At 7.7 ms the body waits 1.7, the entry 1.2 and the log 1.6, and the mark's sync has to stay. So 5.5 ms needs a quicker disk, and no rule of pace gives it.

## One show's rush

Calls are shed in the clients, so the rule is there. Past the capacity each event has a lane for each rank, the lanes take turns, and only the long ones of the lowest rank are shed.
The library ranks a release high, and a hold low if its event has just refused most holds. `replication` sees only scopes and ranks. While the group has room there is one lane, as before.

In the simulator one event asks for three times the capacity, and 2,000 calls for ten others all succeed. With a limit of 87 ms for the short lanes, 54 to 57 of them were shed. So those lanes are now spared unless they hold most of the calls.

Not done: events share each client's window, and not the group. A gateway that serves only quiet shows, and needs more than an equal window, still sheds. Nor does a relay tell events apart.
The benchmark does not count failures by event, so this was not measured on real machines, with or without retries.

## Constants

Lines under `src/tessera/replication` that match `constexpr [^(=]*\bk[A-Z][A-Za-z0-9]* *(=|\{)`: 294 in 0.4.0, 303 before this change and 285 after it. The old mechanisms had 48, and `pace` has 31, of which the disk has 10.
Some factors in it have no name. 74 of the 285 are in `wire`, mostly limits and formats. So 200 was out of reach of pace alone, even with none.

## What failed, and wrong guesses

- **That arrears would cover every fault.** A far replica passes on a grant from the stall's first moment, when calls have waited 400 ms longer. So the patience after a lost peer stays.
- **A trial by gentle cuts.** The rate sank so slowly that calls were shed before it had fallen by a third. A level delay now gets deep cuts, and the time that they cost is excused.
- **One memory for the usual rate.** At a second it faded during a stall, and the first burst then paid off all arrears. A long one would excuse a lasting loss of capacity for seconds. It is short only while the queue is near its target.
- **Weights that rise as fast as they fall.** A follower on a narrow link met its limit again every 300 ms, for a p99 of 22 to 24 ms against 20.
- **A fourth keeper for any stall.** On the busy host it was added to disks that were already full. It now takes a stall of over a third of a sync.
- **Judging a stutter by its last tenth of a second alone.** In a lull the replica got its replies back, and one seed had a p99 of 17 ms. It now stays suspect for 250 ms.
- **A second replier for any delay.** A path that had got 1 ms longer set it off. Only the part of a delay that does not stand counts now.
- **Letting a heavy load's queue stand for 100 ms,** as a light load's may. A nearly full group then collapsed. The first sign of a queue now ends the room, unless that replica keeps stopping. **One seed of ten still shed** in the last sweep, which came before lost datagrams were mended.

## Known issues

| | State |
|---|---|
| 57, a narrow leader in a group of three | Gone. Only the heir must be fit, and a slow disk is no delay |
| 61, hiccups | Gone for hiccups of 40 to 60 ms in the simulator: 60 of them cut no window. Rests during a long checkpoint stay |
| 45, 58, 60 and 69 | Not tried with this change. All lie in the disk's estimate of its own rate, where [every other rule](bugs/hiccups-pass-for-a-full-disk.md) let a full disk fall silent |

## Details that the manual leaves out

As they stood at 66795804.

- *Overload.* While the group is past its capacity, a waiting call is shed after about 50 ms, or about a second if the load is light. After
  a stall it may wait that much longer. Purchases, and operators' calls that move events or keep a backup going, go first and are not shed
  for waiting. Events then take turns, so a rush for one sheds only its own calls. Releases, `LeaveList` and `ReadOffers` go before other
  calls. `ReadListEntry` goes last, as do holds whose event has just refused most of this client's. A shed hold says nothing of the seats.
  While the group's disks cannot keep up with reads of old orders or changes, those reads are shed after about 100 ms. Other calls go on,
  and urgent reads wait.
- *Pace.* A grant is a lease: without a leader a client may send only a small reserve, and in silence only probes. Each body says when its
  last caller gives up, and the leader drops it after that.
- *The window (what only looks like an overload; how the leader tells).* The backlog after a fault: It counts its **arrears**: how far the
  group has fallen behind its own usual rate. A rush adds none. Calls may wait that much longer. A longer path, or machines that are short
  of processors: A delay that cuts of the window fail to shorten is the **floor**, and only the rest is a queue. A hiccup: A queue of under
  50 ms counts once it has stood for 25 ms, unless there are relays or calls are being shed. A busy machine under a **light** load, of less
  than 4 MiB and 2,000 bodies a second: Calls may wait a second, a hiccup may last 100 ms, and the window leaves room for slow syncs.
- *The window.* While no replica has a standing queue, the group has **room**, and spends it on shorter waits. The gaps between a client's
  bodies and between entries are then halved, and shorter still while bodies keep 12 KiB. They grow back well before the window is cut, and
  when a quorum waits for processors.
- *The window.* Past the capacity, each event's waiting calls have their own lanes in a client, which take turns (`channel/lanes.h`). Calls
  are shed from the long lanes of the lowest rank, so one event's rush costs only its own calls. Each body tells how many calls were shed,
  and from format 6 the event of one of them, drawn at random (`wire/shed.h`). Events share a client's window, and not the group: a client
  that serves only a quiet event gets the same window as one that serves only a rush.
- *A replica that lags.* Each replica reports its **delay**: how long datagrams have waited on their way into it, in the last tenth of a
  second. A replica whose work waits longer than its peers' gives it up (`pace/lags.h`):
- *A replica that lags (it gives up; when).* Extras: Its share goes by the inverse square of its delay, its sync and its lag behind the
  commit. The leader takes a fifth less, since every request waits for it. Replies: Its delay is over twice the quorum's, and the group has
  room. The lead: That has lasted for 0.6 s. Under a light load it takes 1.8 s, in which clients are held back. The soundest follower takes
  over, and stays for at least 5 s.
- *A replica that lags.* While the group has room and a replica stalls, each extra gets a fourth keeper. If a quorum stalls, standbys also
  answer at once. Before format 6 only a standing queue counts as delay. A leader also hands over if its log stays full, or if it hears
  clients only through followers (`pace/lead.h`).
- *The cluster file and its settings (setting; default; meaning).* `entry_gap_us`: 300: The least time between log entries. It grows up to
  twelvefold with the load.
- *The cluster file and its settings (setting; default; meaning).* `bodies_per_s`: 8000: The rate of batches that a group's clients share,
  and two to four times that while no replica has a queue. Lower it where datagrams are costly.
- *The cluster file and its settings (setting; default; meaning).* `warm_bytes`: 1792 MiB: Memory touched at the start, so that a sale does
  not wait for it. At most a quarter of the machine's or container's.
