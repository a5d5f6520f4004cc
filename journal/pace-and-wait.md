# The pace of batches, and the wait in the client

**The problem.** At 400,000 a second, 0.4.0 had a p50 of 11 ms and a p99 of 33, and its slowest 1% waited 13 to 21 ms in their own client.
fc98a52f had 7.5 and 14.5, but answered 3 to 8% less past the capacity of unequal machines. Which of its changes did which?

**Since then** [two rules](two-rules-of-pace.md) have replaced these, with the short gaps.

**In short.** The gaps between batches gave the median. The p99 is set by a run's first 60 ms, in which the kernel keeps busy threads on too few cores.
The lost rate came from its shares, its idea of lateness, and in part the gaps. **No change to the pace was kept,** so the targets of 5.5 and 11 ms are missed: the merged tree has 10 to 11, and 17 to 26 in runs of 5 s.

Real figures are from an idle 32-core machine without AVX-512: `onsale.toml` on one group, with 48 clients, 1,472-byte datagrams and one disk.
Each row has three runs, in turn with the other rows of its table. Each table had a machine of its own. Every run was valid and passed its check. A replica's µs and the benchmark's are processor time for a request. Times are in ms.

## What each change gained by itself

A scratch build switched fc98a52f's changes on in 0.4.0. Runs took 5 s, so the first second weighs more in their p99 than in one of 8 s.

| Added to 0.4.0 | p50 | p99 | The first second's | The usual later second's | A replica's µs |
|---|---|---|---|---|---|
| Nothing | 11.3 | 32, 32, 35 | 43 to 49 | 18 | 4.1 to 4.3 |
| A first window of 224 KiB, not 87 | 10.9 to 11.5 | 24, 35, 50 | 37 to 78 | 17 | 4.0 to 4.2 |
| A fixed window of 4 MiB, so no admission | 11.0 to 11.8 | 36, 40, 49 | 47 to 63 | 18 | 4.2 to 4.3 |
| Entries 1.8 ms apart, not 3.6 | 10.4 to 11.7 | 34, 37, 48 | 33 to 70 | 17 | 4.1 to 4.3 |
| Bodies 3 ms apart, not 6 | 9.1 to 10.3 | 32, 39, 41 | 45 to 55 | 16 | 4.2 to 4.3 |
| The parity, and payloads hashed side by side | 11.2 to 11.9 | 29, 40, 46 | 41 to 57 | 18 | 3.8 to 3.9 |
| All of those but the fixed window | 10.1 to 11.1 | 36, 39, 41 | 47 to 53 | 17 | 4.0 to 4.1 |

So **none of these halved the p99.** The merged tree has fc98a52f's cipher, checkpoints and cheaper benchmark, but 0.4.0's protocol. That alone gave most of it. Its parts were not timed apart.

| Added to the merged tree | p50 | p99 | First second | Later | Replica's µs | Benchmark's |
|---|---|---|---|---|---|---|
| Nothing | 9.9 to 10.3 | 17, 19, 25 | 27 to 37 | 15 | 3.6 | 9.7 |
| The table of descriptors grown at the start | 10.2 to 10.8 | 19, 24, 26 | 27 to 37 | 16 | 3.7 | 9.8 |
| Bodies 3 ms apart | 7.9 to 8.9 | 18, 19, 22 | 26 to 35 | 13 | 3.6 to 3.9 | 10.8 |
| **And entries 1.8.** The rows below add to this | 7.3 to 7.8 | 16, 17, 19 | 24 to 28 | 13 | 3.9 to 4.2 | 11.0 |
| The larger first window | 7.3 to 7.7 | 15, 20, 24 | 26 to 35 | 12 | 4.0 | 11.0 |
| Payloads hashed side by side, and copied once | 7.5 to 7.8 | 16, 17, 21 | 23 to 31 | 12 | 4.0 | 11.2 |
| A parity from 16 pieces | 7.4 to 7.8 | 17, 20, 21 | 28 to 33 | 12 | 3.7 | 11.0 |
| A parity from 8 | 7.1 to 7.6 | 18, 19, 25 | 27 to 39 | 12 | 3.5 | 10.8 |
| That, with bodies 2 ms apart and entries 1.2 | 6.7, 6.8, 8.1 | 14, 15, 24 | 22 to 33 | 12 | 3.9 to 4.0 | 12.3 |
| Entries 1.2, and next to no syncs of the mark (unsafe) | 5.6 to 6.1 | 17, 19, 20 | 27 to 32 | 9 | 3.9 to 4.0 | 11.0 |

## The wait in the client

All of it is in a run's first second. With a fixed window the slowest 1% wait 2 ms in their client, and as much longer inside the group. So admission only moves that queue to where it belongs.
Commits take 7 to 21 ms for the first 60 ms of the load, and then 2 to 4. The kernel's `schedstat` shows why:

| Time that threads waited for a core, in about 60 ms | At the start | Half a second later |
|---|---|---|
| The benchmark's | 192 to 230 | 17 to 35 |
| Five protocol threads | 110 to 143 | 1 to 6 |
| Five apply threads | 51 to 85 | 6 to 18 |

They ran about as long in both, so most cores stood idle meanwhile. With each busy thread pinned to a core, the first second had a p99 of **13, 14 and 19, against 24, 31 and 39.**
60 ms are 0.75% of a run of 8 s, so that run's p99 swings on whether the backlog lasts a little longer. Compare the later seconds, or run for a minute.

It is not fixed. Pinning lowered no later second's p99, and it harms a machine that has other work. How much of this a replica meets on a machine of its own is unknown.

## Gaps that go by the queue

The commit is 5f268e51. It passed all of the simulator's tests, and was reverted.
Both gaps are half of their longest, plus the group's queue, up to the longest. A request that would queue anyway loses nothing by waiting for a batch, and a full group should have 0.4.0's pace.
fc98a52f went by the commit's time, which stays short when the queue is at apply. A `bodies_per_s` that an operator has changed is kept to as before.

| Runs of 8 s | 0.4.0: p50; p99; µs | The merged tree with these gaps |
|---|---|---|
| 400,000 a second | 10.5 to 12.3; 26, 31, 47; 4.1 to 4.3 | 7.5 to 8.4; 13, 16, 18; 4.0 |
| `bought`, 200,000, for 5 s | 9.9 to 10.4; 21, 24, 31; 7.3 to 7.4 | 6.8 to 7.8; 21, 26, 29; 7.1 to 7.9 |
| `rush`, for 5 s | 28 to 35; shed; 14.6 to 15.0 | 18 to 28; shed, shed, 101; 13.6 to 13.8 |
| A lone request | 1.9 to 2.1; 3.2 to 4.0 | 1.7 to 2.2; 3.4 to 4.1 |

| The merged tree, for 5 s | 0.4.0's gaps | Short gaps | And the parity |
|---|---|---|---|
| 500,000 a second: p50; later seconds' p99; µs | 11.5 to 11.8; 17; 3.2 to 3.3 | 9.2 to 9.6; 15; 3.4 to 3.5 | 9.4 to 10.7; 16; 3.1 to 3.4 |
| The p99 of those whole runs | 26, 26, 32 | 25, 32, 48 | 23, 29, 31 |
| Thousands answered of 1,200,000, logs in memory | 705, 752, 764 | 722, 730, 792 | 744, 748, 764 |
| Of 800,000, on disk | 708, 734, 741 | Not run | 699, 701, 730 |

They cost replicas and clients up to a tenth more processor time. **That tips over a group which is just within its capacity.** In the script below, with 25 µs a datagram, 0.4.0's gaps answered all 16,000 calls a second in seven seeds of seven.
These gaps answered 13,900 to 15,800. Keeping the long gaps for a second after any queue over the target gave 13,600 to 16,200, in six seeds. [The shares swing](#why-a-nearly-full-group-sheds).
Machines with costly datagrams are the usual ones in a cloud, so the gaps wait for a rule that recovers.

## What was left out

All of it is in fc98a52f.

| Change | Why |
|---|---|
| The parity of a body's pieces | It saves a replica 7 to 12% of its time at 1% loss, and no wait. It costs full links 2 to 3% of their rate, and a network without loss pays too. Try it again once a lost datagram decides the tail |
| Hashing payloads side by side | No gain here. With AVX-512 it may pay |
| The pool's lookups, a prefetch for each piece, and parsing field by field | 4.04, 3.95 and 3.95 µs with them, and 4.02, 3.96 and a disturbed 4.27 without. All other scratch builds had them, also in the rows "Nothing" |
| The larger first window, and the table of descriptors | No gain. The benchmark does not seem to meet that table's growth any more |

Its ration for checkpoints and its changes to the applier were not timed.

## Past the capacity of unequal machines

The simulator offered 16,000 calls of 4,000 bytes a second, from 48 clients with 1% loss. The script is in 2c1997b3, which the next commit reverts.
Figures are the mean thousands answered a second, of three seeds. Seeds differ by up to 3% on equal links, and by a tenth to a third elsewhere, so only large differences count. The leader is listed first.

| | Links of 25 MB/s | 50, 20, 20, 20, 20 | 30, 30, 30, 15, 15 | 40, 40, 15, 15, 15 | 25 µs a datagram | 15, 20, 35, 35, 40 µs | Three that stall |
|---|---|---|---|---|---|---|---|
| 0.4.0's protocol | 11.2 | 9.0 | 7.7 | 6.7 | 16.1 | 7.7 | 12.3 |
| With fc98a52f's gap for bodies | 11.3 | 9.7 | 7.5 | 7.4 | 13.8 | 8.2 | 11.7 |
| With entries at most 1.8 ms apart | 11.2 | 9.6 | 7.5 | 7.3 | 16.1 | 7.5 | 12.1 |
| With the parity | 10.9 | 8.9 | 7.3 | 7.5 | 15.3 | 7.3 | 11.9 |
| With gaps that go by the queue | 11.2 |  |  |  | 15.4 | 7.5 | 11.1 |
| **fc98a52f** | 8.5 | 6.5 | 9.1 | 5.9 | 12.8 | 9.5 | 9.9 |
| Without its early spares | 8.7 | 6.4 | 9.4 | 5.9 | 13.6 | 8.7 | 10.7 |
| Late after 20 ms, not after a few | 8.8 | 6.1 | 9.2 | 5.7 | 15.2 | 10.3 | 11.6 |
| Shares shrink for trailing by 1.5 ms, not for trailing the median | 10.1 | 8.8 |  |  |  |  |  |
| With 0.4.0's limit for doors | 8.8 | 6.7 |  |  |  |  |  |
| With 0.4.0's first window | 8.8 | 6.6 |  |  |  |  |  |

- **Shares that go by the median** cost most where links are full, even equal ones. The absolute limit won back most of that.
- **Calling a replica late after a few milliseconds** cost most where processors are full.
- **Shorter gaps between bodies** cost at the very edge of the processors' capacity. The parity costs 2 to 3% on full links.
- fc98a52f answered a fifth more with two narrow links, and with three slow threads. Which change did that is not known.

These losses are larger than the 3 to 8% of real machines, so the simulator shows the causes and not their sizes.

## Why a nearly full group sheds

The leader printed its state at each review, with 25 µs a datagram and 16,000 calls a second. The group does recover. It collapses about once a second, for a few hundred milliseconds:

1. At 10,000 to 12,000 bodies a second the replicas' threads are nearly full. One replica gets a queue of 5 to 10 ms, while the quorum's is still 1 to 2.
2. Its room shrinks within tens of milliseconds, and its payloads go to replicas that have no time to spare. One gets the whole share of 255, where 160 is usual, and is late in turn.
3. Queues of 50 to 150 ms go round the group, and repairs rise from 1,500 a second to as many as 8,900. The window is cut to a twentieth, and calls are shed.
4. Under the cut window few bodies come. 0.4.0's `busy_part_` takes that for idle clients, and halves the gap. 5f268e51's gap is short again too, as it goes by the quorum's queue. So the window grows back into step 1.

**0.4.0 has the same trap.** It collapses once as this load begins, because an idle group's gap is halved. At 17,500 calls a second it answers 14,900 to 17,400.
At 20,000 it answers 11,600 to 17,200, by the seed. In a good run that was traced, all the followers were late together, so their shares stayed equal. Whether this is behind known issue 61 was not tested.

| Candidate, at 25 µs and 16,000 a second | Thousands answered, in four to nine seeds |
|---|---|
| 0.4.0's protocol | 16.1 to 16.2 |
| Short gaps, but the longest for 500 ms after a queue over the target | 12.4 to 15.7 |
| `busy_part_` rises with the quorum's queue; with both rules | 13.6 to 14.6; 12.0 to 15.0 |
| Both, and it falls slowly; and by the worst replica's queue | 15.2 to 15.9; 14.9 to 15.8 |
| Both, with shares that never shrink; that move five times as slowly | 15.8 to 16.2; 12.9 to 16.2 |
| No `busy_part_`. The gap grows with the worst replica's queue, and is whole at 3 ms | 14.7 to 15.8 |
| That queue fades in 100 ms | 14.7 to 16.1 |
| And rooms always shrink five times as slowly | 15.9 to 16.2 |
| It fades in 500 ms, and the gap is whole at 3.5 ms | 15.0 to 16.2 |
| **The gap rule:** the same, but whole at 2 ms | 15.5 to 16.2; one seed of eight shed |
| **a8c8ff8e:** the gap rule, and rooms shrink in 2 s, not 400 ms, until the group is full | 16.1 |
| That, fading in 100 ms | 14.9 to 16.2 |
| The gap rule, and rooms shrink in 800 ms until the group is full | 16.1 to 16.2 |

The seven cases, as means of at least five seeds:

| | Links of 25 MB/s | 50, 20, 20, 20, 20 | 30, 30, 30, 15, 15 | 40, 40, 15, 15, 15 | 25 µs a datagram | 15, 20, 35, 35, 40 µs | Three that stall |
|---|---|---|---|---|---|---|---|
| 0.4.0's protocol | 11.2 | 9.1 | 7.4 | 7.1 | 16.1 | 7.7 | 11.0 |
| Rooms always shrink slowly | **10.1** | **8.1** | 10.0 | 7.3 | 16.1 | 9.8 | 12.4 |
| a8c8ff8e | 11.2 | 9.2 | 7.7 | 7.7 | 16.1 | 8.4 | 12.2 |
| With 800 ms | 11.1 | 9.1 | 7.9 | 7.4 | 16.1 | 8.2 | 12.6 |

On full links a quick shrinking seems to help, by holding all rooms at their least, and so the shares equal. That is why a8c8ff8e is gentle only until the group is full.
At 20,000 calls a second it answers 14,800, as 0.4.0 does, and the gap rule alone 18,200. At 17,500 it answers 15,300 against 16,400, in four seeds that differ by more than that.

**a8c8ff8e was reverted.** It fails `AFollowerGetsReliefFromManyClientsWithinHalfASecond` in all three seeds, with a p99 of 23 ms against 20. 1,724 of the simulator's 1,846 tests passed, and the rest were not run.
Its test `AGroupJustWithinItsCapacityShedsNothing` fails on 5f268e51 in all three seeds. With 800 ms the test of relief passed in the two seeds that were tried, but no other test was run. No candidate ran on real machines.

The fixture lengthens the paths by 1 ms after the start, and for up to 10 s that passes for a queue. It flatters a gap that grows with the queue, so the figures at 17,500 and 20,000, and that new test, wait it out.
After that wait at 16,000, a8c8ff8e answered 16,000 to 16,100, and with 800 ms 16,100 to 16,200, though one seed of eight was full for a moment.

## For one module of pace

- **Start from a8c8ff8e, with `kShrinksGentlyIn` at 800 ms.** It lacks only a run of the whole simulator, and a real median. Its gaps grow at a smaller queue than 5f268e51's, so it may keep less of their gain.
- **One tick is not enough for 5.5 ms.** Bodies 2 ms apart and entries 1.2 give 6.7, because more and smaller syncs lengthen the log and the mark by what the gaps save. Without the mark's sync the median is 5.6 and later seconds have 9. So take that sync off the path first.
- **Rule A, first candidate:** the window is the quorum's best recent rate, times the least recent commit time plus an allowance. At 400,000 a second today's window is about 450 KiB a client, and is two thirds full in 1% of the reviews. It must start that large, or a rush begins by queueing in the clients.
- **Its second candidate:** no window until a queue has stood for some tens of milliseconds, and then what was finished in that time. The fixed window shows that cuts gain nothing in short stalls. But one of its six runs had a p99 of 666 ms, after a silence of 170, so keep a bound.
- **Rule B** must be judged on the table above as well as on the scripts, none of which compares rates past the capacity. Take ten seeds.
- Do not let a late replica lose its work within a few milliseconds while the group is full.

## Wrong guesses

- **That the client's wait came from a small first window, or from cuts.** A larger window changed nothing, and none at all only moved the wait.
- **That it was the table of descriptors,** as [it once was](checkpoint-tails.md).
- **That it was the five copies before thinning begins.** With `copies = "majority"` the first second had 24 to 33 ms, against 23 to 37.
- **That gaps which grow back with the queue could cost no capacity.** Real overloads and all the scripts agreed. Only the load just within the capacity showed it.
- **That a cut window makes small bodies, which keep the group down.** In a collapse it takes only 2,000 to 5,000 bodies a second, and the shares go on swinging under the longest gap.
- **That it was enough to stop `busy_part_` from falling.** Each return to the short gap set off the next collapse.
