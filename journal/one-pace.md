# One rule for pace and lateness

**The problem.** At 400,000 a second, half of the median was spent waiting for a client's gap (6 ms) and the leader's (up to 3.6). On virtual machines one replica took in up to six times the bytes of another,
healthy groups changed leader, and the slowest 1% waited for a keeper. A slewed clock shed calls, and so did slow syncs for a gateway among thin clients.
Five parts each had their own idea of "late": the roster (20 ms, then a rest of 50), the shares (1.5 ms), the standby (3 ms), the spare (15 ms after apply) and the hand-over.

## The simulator first

`Stalls` has 48 clients, links that an even share fills to 70%, and machines that stop ten times a second for 1 to 30 ms. The lengths were a guess. The two worst machines below stopped 25 and 50 times a second for over 1 ms,
and never for over 11, so real stalls are shorter and more frequent. The old code showed two of the symptoms: a p99 of 22 to 28 ms with one stalling follower, against 16 in calm, and bytes that differed by up to 1.6 times. It showed no election.

## The question for separate machines

On one idle machine, a fixed tick and a tick in proportion to the commit's time are level, and no keeper is ever late.
One machine cannot show what a datagram costs in a tunnel, nor replicas that stall apart from each other.
So which pace is best there, and does stepping in for a late keeper lower the p99 or only add bytes? One group answers that: 5 machines of 8 cores and 8 of 4.

## The candidates

All are in 47a1f3a, where the environment switches between them. One idle machine, 400,000 a second, three runs of 7 s:

| Pace | p50 (ms) | p99 | A replica's µs |
|---|---|---|---|
| Entries 3 ms apart, 8,000 bodies a second: about the old | 8.7 to 9.6 | 16 to 24 | 3.6 to 3.9 |
| 2.1 ms, 12,000 | 7.0 to 7.6 | 12 to 17 | 3.7 |
| 1.2 ms, 12,000 | 7.6 to 7.7 | 15 to 20 | 3.7 to 3.9 |
| 1.2 ms, 20,000 | 6.7 to 7.3 | 16 to 19 | 4.0 to 4.2 |
| Both in proportion to the commit's time | 6.7 to 7.9 | 18 to 19 | 3.7 to 3.9 |

More entries gain nothing, because five replicas share the disk and each sync then takes longer.

The separate machines were a poor set. At 320 MB/s the bare floor had a p50 of 5 ms and a p99 of 12 to 15, and the host took 17 to 22% of two replicas' time. At 400,000 a second the process that carries
each machine's traffic was 73 to 95% busy, and both 620845a and the candidates shed. The candidates took turns every 2 s. Each figure is the median of their seconds' p50 and p99, in ms.

| Rate | Candidates |
|---|---|
| 20,000 | Four paces: 11 to 13, and 24 to 29 |
| 250,000 | The old pace: 15.9, 34. 20,000 bodies: 17.4, 35. **12,000 bodies: 14.6, 28**, with entries 0.9 or 2.1 ms apart. With early spares too: 15.4, 32. 620845a, in a run of its own: 14.3, 27 |
| 280,000 | Shares that drop at once for a late replica: 17.4, 35. **Shares by the median: 16.4, 40**. With a quarter share for the leader: 16.1, 41. With early spares: 15.9, 43. A standby four times as patient: 17.9, 39. 620845a: 15.9, 53 |
| 350,000 | Without early spares: 22.5, 54 and 26.1, 64. With: 26.1, 54; 23.6, 61; 20.5, 44 |

**So the question got no clear answer.** The largest part of the slowest 1% was mostly in the trips to and from clients, which no rule inside the group touches. Two things did show. 20,000 bodies a second cost more than they gain there.
And at 350,000 early spares used up their budget, so that payloads which really lacked a copy waited 120 ms. They now leave half of it. Early spares stay for a follower that stops, not for these machines.

## What was kept

| Rule | Replaces |
|---|---|
| Entries are up to 1.8 ms apart. Clients' gap is three quarters of a commit, between 16,000 and 8,000 bodies a second | A gap by bytes, and an estimate of how many clients are busy |
| A replica is late once it trails the commit by a round trip and 2 ms, or by a commit's time. Repliers, standbys, repairs and spares all use that | The rests, their waking, and the standby's margin |
| A share shrinks for trailing the median replica | An absolute limit, under which all shares fell on slow machines and their ratios were noise; the leader's ease and strain |
| A leader hands over only if bodies queue for it alone while it keeps next to nothing | A hand-over for having half of the best room |
| Delay that comes with a silence, or on one path alone, is distance | `Detour`, which cut the window for 100 ms to see what happened |
| Delay that the round trip lacks is a slewed clock | |
| A client tells its relay when its window holds it back | |

Admission, doors and shedding are still separate. A path that grows little by little looks exactly like a queue, so the door's own trial stays too.

## What failed

- **A least round trip with its own epochs** as the bound for slews. Its first sample could include a queue, and it could roll over during a flood. A snapshot over a link of 128 KiB/s then lost its source in 8 seeds of 8.
- **Spares that looked back twice the patience.** With slow commits that was seconds, so they fetched payloads that had long been answered, behind a full link. `KnownIssues.BehindSlowLinks...` caught it.
- **Shutting a door only for a queue of 150 ms or a flood.** That was old, and a change of timing made a pinned seed of `FullQueues.OnABusyMachine...` show it: 3 of 40 seeds took 3.3 to 3.6 s.
  The limit was long so that a longer path should not shut doors for good, which the silence now settles. At 40 ms the slowest of 40 takes 2.1 s.

- **A door that opened while its replica still caught up.** Fewer entries meant that it counted as far behind only after 2.7 s, not 0.6. Meanwhile what it fetched kept the link's delay level,
  which passed for a longer path, so the door opened and the queue grew to 3 s. The slowest of 40 seeds of `FullQueues.TwoBehindTheWorst...` fell from 3.9 s to 2.4.
- **Calling a leader crowded for any queue in the last 400 ms.** With overloaded disks on a busy machine the lead went round every 5 s. It now takes a queue for a quarter of the time.
- **4 MiB as all clients' first windows.** The first second of each run had a p99 of 26 to 43 ms, and the others 10 to 13. A trace showed commits of 8 to 11 ms for the first 70 ms, in which
  windows of 87 KB let in only two thirds of the load. A calm group now grants what a client that has heard nothing may send anyway.

## Wrong guesses

- **That uneven bytes are the controller's fault.** The machines that got least were those whose host took their time. Even shares were 1 ms worse in the median.
- **That the old pace was much cheaper.** Between the old and the kept pace a replica's time is the same within the noise.

## Tests that changed

| Test | Change |
|---|---|
| Three of `WithRoom.PathsThatGet...`, `Doors.APathThatGetsLonger...` | They asserted marks of the deleted trials. The faults and limits are the same. `Doors.APathThatGrowsAsAQueueWould...` now pins the door's trial |
| `Crowding.ALeaderHandsOverOnce` | With its link, `ALeaderThatReliefIsEnoughForStays` asserts the same waits, and no election. `ALeaderThatTheCoresAloneCrowdHandsOverOnce` has the old assertions at half of that link |
| `Crowding.AnHeirStaysFiveSeconds...` | At half of the link, for the same reason |
| `Crowding.ALeaderThatIsQuicker...KeepsTheMost` | It pinned the leader's ease. `FollowersThatAreAllSlowKeepEvenShares` has its faults, and asserts callers' waits |
| `FarSiteMisses` | It searches the same 150 seeds, but begins at 90, the only one that now shows the miss |
| `web_host.viewers_that_left_a_silent_group...` | Its 900 viewers no longer fitted, since an eighth of the places is kept for sales. Viewers again have 1,000, and it now also asserts that none of the second wave is refused |
| `PlantedMoveBug` for `elsewhere_stored` | It searches the same 2,000 seeds, but begins at 71. Under ASan the 70 before it took over the 600 s of processor time that CI allows |

## Where it stands

620845a and b187ef9 in turn on the idle machine, which lacks AVX-512, with all of this release's other changes. Three runs of 8 s by `scripts/bench-group`. Its disk got slower from round to round.

| Case | 620845a: p50; p99 (ms); µs | b187ef9 |
|---|---|---|
| `onsale` | 9.9 to 11.6; 16, 21, 24; 3.7 to 4.0 | 7.3 to 9.3; 12, 17, 27; 3.5 to 3.6 |
| `onsale:550000` | 12 to 21; 63, 55, 93; 3.4 to 3.6 | 13 to 17; 25, 30, 47; 3.0 to 3.1 |
| `bought` | 8.1 to 10.6; 15, 18, 22; 6.6 to 7.1 | 7.0 to 7.4; **22, 29, 35**; 6.6 to 7.1 |
| `one-show` | 11.9 to 13.5; 20, 20, 27; 3.3 to 3.6 | 7.8 to 8.7; 18, 19, **58**; 2.7 to 3.0 |
| `rush` | 21 to 28; shed; 14.3 to 14.9 | 19 to 21; 170, shed, shed; 12.2 to 12.5 |
| `lone` | 1.5 to 1.7; 2.7, 2.7, 2.8 | 1.5 to 1.7; **3.0, 3.0, 6.2** |

Left open:

- **`bought`'s tail is worse** ([since mended](checkpoint-tails.md)), in the seconds that have checkpoints. With the pacing of the state's writes off, its p99 was 16 and 17 ms against 28 and 29, but 66 against 14 in a third round on a busy host. Without the log's rations it was no better.
- **The first second still has a p99 of 28 to 39 ms.** The larger first window showed no gain, so that was a wrong guess, or half of the cause.
- **A follower's return costs more than its loss.** The second of a pause or a kill had 10 to 12 ms, as usual. That of the return had 26 to 43, and that of a wipe 131 to 344, mostly in the others' syncs on the shared disk.
  A gradual share for the one that returns showed no gain in three later runs, on a slower host. One of those shed calls for its last 4 s, during the rebuild.
- **Apply is the processors' limit**, at 700,000 to 790,000 a second. It has no lanes yet.
