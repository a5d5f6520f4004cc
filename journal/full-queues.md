# A failover behind full queues

**The problem.** [The fifth check](independent-check-5.md) killed a leader while the majority needed two followers behind links of 100 Mbit/s, with 240 offered
and queues of up to 1 s. Nothing was answered for 15 to 22 s. Votes and heartbeats waited behind bodies, and the queue never drained.

## First attempt: let the clients guess

| Change | Longest silence, same plan and seed |
|---|---|
| Before (c81322c) | 14.7 s |
| A new leader waits as long again as its votes took, and clients send a silent group again at 250 KB/s (c6d303b, 19b49b2) | 11.5 s |
| New bodies share that trickle (9c7c5e3) | 4.2 s, and 4.7 with a new seed |

That cannot reach 3 s. A client needs 500 ms to tell silence from a failover, and by then the queue is full. The trickle is also for each client:
64 of them still send 16 MB/s.

## Second attempt: let the replica say so

The replica behind the queue knows of it within 50 ms, from its peers' statuses, and its own way out is free. A timeline of the real run also showed that
clients were only the first of three floods. After them came eight catch-up chunks at once, and then repairs that timed out in the queue and were asked for again.

`sim.Seeds/FullQueues` was written first. It draws the link (20 to 100 Mbit/s under 240), the queue (50 ms to 3 s), the clients (4 to 64), the MTU, the
copies and the time away. Each row adds to the one above, on three scripts:

| Change | Runs | Over 3 s | Median silence | Calls answered in 6 s |
|---|---|---|---|---|
| Before (0087780) | 66 | 25 | 1.79 s | 4,600 |
| A flooded or far-behind replica shuts its door to clients | 66 | 12 | 1.34 s | 6,100 |
| Repairs have a window in bytes, earliest entry first | 66 | 6 | 0.67 s | 7,800 |
| A door stays shut for 2 s without word, not 500 ms, and chunks start small | 66 | 2 | 0.66 s | 7,700 |
| No chunk is asked for again until a later status has come, and a door stays shut while repairs fill the link | 198 | 5 | 0.56 s | 8,300 |
| Chunks use the repairs' window (75f3651 is close to this) | 198 | 0 | 0.50 s | 8,300 |

From the fifth row on, at most 12,000 calls were open instead of 30,000. The worst of the last row was 2.6 s. On real processes the two failing seeds went from
4.2 and 4.7 s to 1.7 and 1.9 s, and a follower behind 30 Mbit/s caught up in 5 to 19 s instead of never.

| Also tried | Result |
|---|---|
| Slots that start from one and double | Failed the tests that need all eight in use. Smaller chunks do the same job |
| A flood is any queue over 40 ms | It shut the door of a follower that fewer payloads would have relieved: 4 of 22 seeds of a crowding test failed. Hence the rule on growth |
| Clients stop whenever the leader or a majority is flooded | Dropped unmeasured. Every rush on a full network would have become a pause, so they now stop only in a silence |
| All cores before any extra | No shorter silence, and 7% fewer answers |
| The leader orders only 4 MiB ahead while voters catch up | No change: a mean silence of 833 against 835 ms |
| Priority marks on control datagrams | Not tried. They need the network's help |

## What the sixth check then found

[It](independent-check-6.md) ran new plans on 75f3651 within minutes, and found more ways past 3 s, the last three on later commits.

| Finding | Cause | Fix |
|---|---|---|
| 23: up to 15.6 s after a power cut, **new with the window** | Extras that were gone for good belonged to earlier entries, so they held the whole window and no core was asked for. In the simulator it never ended | A quarter of the window is always open to cores, and fruitless extras go last |
| 22: slow links out of the sources | Any peer's status let a request be repeated | It must be the source's own, if those are late. Slow peers are asked last |
| 21: 180 ms each way, 5 s, also before | Pre-votes overlapped and all succeeded | One gives way to a rival. On 200 seeds at 100 to 250 ms: 117 over 3 s and at most 11.5 s, then none and 1.8 s |
| 24: a busy apply thread, 6.6 s, also before | A foothold needs an idle apply thread, and nothing made it idle | A refused foothold pauses new batches |
| 25: 20 Mbit/s, 4.2 s | A hollow replica's snapshot took most of the link, while the quorum waited for its repairs | One chunk at a time while repairs wait. The same seed then had 2.2 s |
| 25 again: two die, 3.45 s | A follower heard only pieces for a timeout, and gave up its new leader, which then stepped down | One that lags and hears no status keeps its leader. The same seed then had 2.1 s |
| 26: a power cut of all, 3.29 s | The no-op waited behind the extras of 330 old entries | Until a term commits, a full window fetches only cores. The same seed then had 2.6 s |

## On separate machines

One group of 4-core machines and eight clients, 9c7c5e3 against 75f3651, in turn, one run each unless two are given. Every run passed its check.

| Load | Before | After |
|---|---|---|
| 400,000/s: p99 | 48 ms, and one run that shed 1.7% | 49 and 39 ms |
| 600,000 and 800,000/s: answered. The generator lagged in all four | 521,000 and 488,000 | 514,000 and 472,000 |
| 300,000/s, the leader paused twice: p99 | 301 ms | 261 ms |
| 300,000/s, one follower capped at 400 Mbit/s: p99 | 40 ms | 47 ms |
| 200,000/s, two capped, the leader paused two or three times: shed, silence | 6.4%, 255 ms | 11.0%, 215 ms |

So a full network neither gained nor clearly lost. The last row may be a cost. It was not repeated.

## Wrong guesses

- **That the window bounds what a silent group is sent.** It bounds what is open. Once the oldest queued calls are about to time out, each body
  makes room for the next within milliseconds, so the client sends at the offered rate.
- **That a trickle is harmless.** Replicas drop an unfinished body after 3 s, so a 4 MiB command never got through. Such a call is now exempt.
- **That the order of the log is the order of need.** See finding 23. The first scripts had no power cut, so nothing was ever gone for good.
- **That asking for entries only once a round trip is always better.** It made `Crowding.AFollowerGetsReliefFromManyClients` fail on most seeds, at a p99 of
  26 to 46 ms. Without the repeats, its follower recovers within the measured time, becomes a keeper again, and is overloaded again. So that test seems to pass
  because repeated entries keep the follower out, and relief from 500 slow clients is weaker than it suggests: only the follower's own replies ask for it.
  The repeats are suppressed only in a flood. Letting every replica pass the request on is untried.

## Left

[A second look](slow-link-margin.md) removed the cause of finding 25, and has what is left now.

- The least window, 128 KiB, must pass in well under an election timeout. At 2.4 Mbit/s the simulator kept losing its leaders.
- Seed 1273 with `--slow-snapshots 5000` failed once, on a build between commits. Answers went on, but the hollow replicas' ration let in one 147 KB call every
  300 ms, and a new call waited over 3 s behind them. Later commits take another course on that seed, and 8,000 seeds passed both before and after this work.
