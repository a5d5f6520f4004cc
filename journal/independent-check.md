# An independent check

Done by a model that wrote none of the code. It worked from the design, the manual, the OpenAPI file
and the client's public headers, and read other source only to diagnose finding 2. It does not use
Tessera's checker, simulator or fault hooks, except `--hold-unsynced-writes`. The harness is kept
outside the repository. The [fifth check](independent-check-5.md) is the newest, and says which of these findings still hold.

## What is promised, and how it was checked

| Promise | Check |
|---|---|
| 1. An answer is synced in a majority's logs, payload included | After a power cut, `dump-log` of all five: each single-try write answered in the last second, and not yet trimmed, is whole in three |
| 1. It outlives minority crashes, power cuts and trims; orders keep their payloads | Every order, seat map and feed is read back at the end |
| 2. Operations are linearizable; no seat is sold twice | Porcupine, one history for each event, without log positions |
| 3. A retry, from any client or gateway, gives the first result and stamp, refusals included | All answers to an ID are compared, HTTP ones byte for byte |
| 3. Other content gives `id_reused` (422) and changes nothing; the order of seats is not content | One content wins for each ID, also when two race |
| 4. Answers resume within 3 s while a majority is connected | The longest silence, counted from the start of a majority's processes |
| 4. A minority answers no write, read or old ID | No try that began after the cut is answered before the healing |
| 5. No follower stalls 2 s after a leader restarts | Progress in `/metrics`, with a follower behind; also the replicas' own counter |
| 6. An empty, old or damaged disk does not vote | It and two replicas that missed commits answer nothing, and it reports a rejoin |
| Done, not done and unknown are told apart | Every unknown write is settled; a "not done" one has no effect |
| Positions order an event's requests; log time never runs backwards | A replay by position gives every answer, and agrees with real time |
| The rules of holds, best seats, limits, extension, release, expiry, purchase, references and refunds; counts add up; the feed has every change | A model written from `docs/inventory.md` |
| SIGTERM exits with 0; hand-over and replacement work while selling | Done under the same load |
| Backups keep orders and results; the package needs no root | The new user's trial below |

Promised but **not checked here**: rates and latencies, the 100 ms of a rolling restart, the 250 ms
of a standby's reply, eight full receive slots, overload, wrong clocks, full disks, adding a group,
faults with several groups, standing places, blocks, pauses, sale windows, archiving, odd manifests,
TLS, roles, HTTP limits, sealing, bounds on memory and disk, and the systemd units.

## Method

Five `tessera serve` processes, two gateways, the recorder and `tessera bench` (8,000 requests/s,
1% loss) each run in a network namespace, behind a router that makes the partitions. The log is
64 MiB, so trims and snapshots are frequent. All share six cores of a machine whose load average
was 60 to 130, and one disk.

The recorder has 24 callers, six to an event of twelve seats, using three library clients and both
gateways. An event gets 100 operations. A third of the events have holds of 40 to 220 ms; only for
those does Porcupine's model see log time.

A seed sets the MTU, `copies`, the victims and the order of 24 faults: kills of the leader, of two
replicas and of the gateways; a paused leader; power cuts of all five, once with three returning;
minority, one-way and partial partitions; a leader deaf to clients and a mute replier; a lone witness
returning with an intact, empty, old or bit-flipped disk; flipped bits in a log and a checkpoint,
then a hand-over to that replica; replacement; hand-overs; rolling SIGTERM; a leader restart while a
follower catches up. A power cut is `kill -9` with unsynced writes held in the process.

**The check can fail.** Each run also doctors its record eight ways, and all were caught: a lost
order, a changed payload, a stale read and a seat sold twice (by Porcupine), a retry run again, other
content accepted, a minority's answer and 4 s of silence. Rolling back all five machines, marks too,
made 110 real histories fail Porcupine.

## Runs

| Seed | Commit | Copies, MTU | Histories | Operations | Orders | Longest silence with a majority | Verdict |
|---|---|---|---|---|---|---|---|
| 1 | 4771378 or just after | auto, 1500 | 817 | 85,867 | 4,502 | 0.80 s | Pass, before the log audit existed |
| 2, 3 | f096c07 | | | | | | Failed before any fault: finding 2 |
| 2 | f096c07 + | all, 9000 | 1,061 | 112,033 | 5,864 | 1.48 s | Pass |
| 3 | f096c07 + | majority, 1500 | 1,169 | 123,348 | 6,506 | 1.14 s | Pass |
| 4 | f096c07 + | auto, 9000 | 1,325 | 139,850 | 7,414 | 1.38 s | Pass |
| 6 | f096c07 + | majority, 9000 | 791 | 83,178 | 4,337 | **17.82 s** | **Fail: finding 1** |
| 9 | 913d933 | majority, 1500 | 1,308 | 138,178 | 7,412 | under 1 s | Pass |

"+" is with the line of finding 2 removed. No run had a wrong, lost or repeated answer. One bit
flipped at random in a log segment (seed 9) caused no rejoin; whether it lay in a live record is not
known. In seed 3 one old-disk replica started too late to be tested, so the harness now waits for it.

## Findings

1. **Eased, still open: a stalling disk breaks the 3 s** (see the second check). In seed 6 the shared disk slowed until winning an
   election took 0.3 to 1.4 s. The group went through terms 13 to 20 and answered nothing for 17.8 s:
   timers fired during elections, and new leaders gave up with "the log stays full" or "nothing
   commits". The same run took 5.6 s after a power cut, 4 s of it start-up. The disk was not measured
   apart; the harness now does that. Adding 600 ms to every sync gave an election and 6.6 s of silence
   at f096c07, and none and 1.8 s at 913d933, one run each. No fix was aimed at it in between.
2. Fixed: `tessera bench` aborted at once, on a thread that was never joined (35dc768).
3. Fixed in f4f60a7: `serve --http` refused every address but loopback.
4. Eased: with 150 ms added to three replicas' syncs, answers fell from 8,000 a second to 0 until the
   healing. At 913d933 they fall to 376 to 990, and the rest are mostly shed.
5. Fixed in the manual: where the package keeps `examples`, and that commands need pointing at a
   restored cluster. Still open: the installed manual's links to `../examples` and `../openapi.yaml`
   lead nowhere.

## As a new user

With the packages of f096c07 unpacked outside the checkout, as the user `nobody`, from the manual
alone: imported the venue, sold a seat with curl, got the same bytes through a second gateway and 422
for other content, watched a hold appear on the map in Chromium, backed up, verified, restored, found
the order, and got the purchase's first answer from the new cluster. The shell, Python and C++
(`find_package`) examples ran. Only finding 5 got in the way.

## The second check

Done by a second model that also wrote none of the code, with the same harness, checks and limits.
Only its link line changed, for the new `os` library. The machine's load average was 2 to 44.
**Separate machines were unavailable, so no real power cut was tested**: only `kill -9` with unsynced
writes dropped, which cannot show that a disk honours a sync.

The list above still matches the design's six promises and `docs/guarantees.md`. The 3 s is checked
more strictly than the manual states it, since start-up counts. Also promised, and not checked here:
a write that is sent again and meets an archive is unknown, and a replica drops a message meant for
another.

| Seed | Commit | Copies, MTU | Histories | Operations | Orders | Longest silence with a majority | Verdict |
|---|---|---|---|---|---|---|---|
| 6 | b6a55d9 | majority, 9000 | 1,976 | 208,754 | 11,230 | 0.70 s | Pass |
| 13 | b6a55d9 | auto, 1500 | 2,130 | 225,285 | 12,027 | 0.66 s | Pass |
| 14 | b6a55d9 | all, 9000 | 2,002 | 211,678 | 11,423 | 0.91 s | Pass |
| 15 | 54b8a62 | majority, 1500 | 1,906 | 201,230 | 10,723 | 0.70 s | Pass |
| 16, only a 40 s outage of all five | 54b8a62 | auto, 9000 | 208 | 21,818 | 1,116 | 0.55 s | Pass |
| 6 | f33a096 | majority, 9000 | 2,274 | 240,357 | 12,779 | 0.72 s | Pass |
| 22 | f33a096 | auto, 9000 | 1,955 | 206,486 | 11,088 | 0.68 s | Pass |
| 23 | f33a096 | all, 1500 | 2,337 | 247,039 | 13,066 | 0.71 s | Pass |

f33a096 has the last protocol fix, c3cc5a6. No probe of the disk took over 0.25 s in these runs, so
seed 6 passing says nothing about finding 1. A further test therefore made every sync of every
process 150 to 350 ms slower, through partitions, paused leaders and a leader kill. It ran once on
each commit, with seed 6:

| Commit | Histories, all linearizable | Longest silences with a majority | Verdict |
|---|---|---|---|
| 913d933, before the fix in f00b9f0 | 100 | 6.99, 3.68, 3.32 s | Fail |
| b6a55d9 | 211 | 2.51, 2.23, 2.14 s | Pass |
| f33a096 | 232 | **3.71, 3.01**, 2.79 s | **Fail** |

**So promise 4 is still missed on disks this slow**, though no answer was wrong, lost or repeated.
The two misses followed a partial partition and a leader kill. Each had a single election, so the
repeated elections are gone. Winning took 1.26 and 1.46 s, and the first answer came 1.5 to 1.8 s
later. That fits a chain of syncs, log then mark, for the votes, the no-op and the request; the
syncs were not traced. The partition came in two steps a second apart, and its silence counts from
between them. After the kill the new leader also twice began a hand-over ("the disk is stuck"),
though all disks were equally slow. The difference from b6a55d9 may be chance: one run each cannot
tell. The limits in `docs/guarantees.md` named no disk speed at f33a096.

On the 913d933 record the first doctored copy was not reported as caught, and the doctoring was
stopped by a 170 s limit, probably because Porcupine timed out. Its verdict comes from checking the
same record without that step. In every other run all eight forgeries were caught.

## The third check, on separate machines

Done by a third model that wrote none of the code, with a new harness, since the first was lost. It
worked from the design, the manual, the OpenAPI file and the client's headers, and read the source
of `dump-log` and `/metrics` for their formats. **No answer was wrong, lost or repeated. Promise 4
was missed in two ways, and one is still open.**

### What differs from the first method

The promises are those listed at the top. Of that table, this harness leaves out extension, the
feed's contents, damaged disks and backups. It takes promise 5 from the replicas' own counter, and
compares positions with real time without replaying them. The other gaps are the same.

The recorder has 24 callers, four to an event of twelve seats, on four library clients and two
gateways, one of them on another machine. Some tries time out after 3 ms, some race two contents
under one ID, and some stay open until the end. Every order and map is read back, and every purchase
is sent again. Porcupine sees no position, and log time only where holds expire. `tessera bench` adds
the load of `faults.toml`, with 1% loss, and checks its own answers.

| Fault, with the leader among the victims | Also checked |
|---|---|
| Power cuts of one and of two; pauses of one and of two; a one-way partition | |
| Power cuts of all five, twice, once with three returning first | Each recorded write that was answered, and that no log had trimmed, is whole in three logs |
| Two replicas cut off with a gateway, and then with the recorder | No try that began and ended in the cut is answered |
| A lone witness with an old or an empty disk, beside two that missed commits | The same, for 10 s |
| An emptied disk, and `tessera replace` to a new address | Two others are then paused, so the new member is needed |

After a majority restarts, silence counts from when it has read its disks, as the manual says.
Each record is also doctored nine ways: the eight above, and three logs without their payloads. Runs
without a power cut of all five get the seven or eight that apply. All were caught, except that the
first lag run (seed 104) was not doctored: the harness stopped its benchmark early and then crashed.

### Separate machines

Commit 870f2a8, on eight virtual machines of 2 cores: five replicas, the recorder, and two for the
benchmark. The MTU was 60,000. At 100,000 requests/s the replicas' machines were about 85% busy.

| | Seed 111 | Seed 112 |
|---|---|---|
| Copies, and requests/s offered | `auto`, 98% of bodies thinned; 100,000 | `all`; 70,000 |
| Histories, all linearizable; their operations; orders | 1,466; 166,594; 9,924 | 2,490; 283,103; 16,934 |
| Answers that the benchmark checked, all right | 23,356,567 | 23,325,099 |
| Answered writes found whole in 3, 4 and 5 logs, and in fewer | 2,913, 223, 716, none | 15, 33, 4,025, none |
| Tries with no majority, none answered | 1,133 | 1,046 |
| Longest silence with a majority | 0.85 s | 2.14 s |
| From starting a majority to the first answer, disks included | 3.6, 9.4, 6.3 s | 2.9, 10.8, 9.0 s |
| Longest transfer stall | 0.40 s | 0.40 s |
| From starting the new member until it was ready | 65 s | 35 s |
| Verdict | **Fail**: the new member was not ready when the record ended | Pass |

- In seed 111 the new member shared a saturated machine with the benchmark, and took 55 s over its
  snapshot. The last pause also came after the recorder had stopped. Seed 112's plan allowed 78 s
  instead of 33 s before that pause. Seed 111 was not run again.
- The benchmark called both runs void as measurements, because its generator lagged.
- A power cut kills the programs and drops what the file system had not synced. It keeps direct
  writes, which the log uses, so seed 112 added `--hold-unsynced-writes`. Neither shows that a
  physical disk honours a sync.
- Several machines could not be cut in one step. Their replicas were frozen together, and then each
  machine lost its power. The five froze within 0.5 s in seed 111, and within 1 ms of their clocks in
  seed 112.
- No fresh machine could be had. The lost one stayed off, and its place moved to a load machine.

### One machine

Network namespaces, with `kill -9` and held writes for a power cut, at a load average of 30 to 60.
The benchmark offered 20,000 requests/s, or 50,000 in the lag runs.

| Seed | Commit | Faults | Histories, all linearizable | Longest silence with a majority | Verdict |
|---|---|---|---|---|---|
| 101 | 45b9338 | All; thinned, MTU 9000 | 2,592 | 0.93 s | Pass |
| 102 | 45b9338 | All; `all`, MTU 1500 | 2,507 | **4.73 s** | **Fail: finding 6** |
| 102 | 870f2a8 | The same | 2,621 | 0.53 s | Pass |
| 104 | 2a65c2b | Two lag by 10 s, and the leader dies | 1,720 | 0.46 s | Pass, without the benchmark's check |
| 105 | 2a65c2b | Two lag by 60 s, and the leader dies | 2,189 | **8.63 s** | **Fail: finding 7** |
| 105 | 5e0a497 | The same | 2,664 | **8.06 s** | **Fail: finding 7** |
| 103 | bc7e07e to 45b9338 | Rolling upgrade, each replica leading in turn | 876 | 0.06 s | Pass |
| 106 | bc7e07e to 5e0a497 | The same | 749 | 0.08 s | Pass |

The first upgrade answered all 1.6 million requests. The second shed 0.35%, with a lagging generator
and a median wait of 20 ms instead of 8. The cause was not traced.

### Findings

6. Fixed in 870f2a8. After three replicas lost power, two followers that were only 3 s behind had to
   fetch a snapshot, since restarted peers served no entries from before their checkpoints. Leaders
   meanwhile gave up every 1.5 s with "nothing commits".
7. **Open: promise 4 is missed when the majority needs a follower that needs a snapshot.** Two
   followers returned from 60 s away as the leader died, with default settings. Twice the peers still
   had the entries, and answers resumed within 1.5 s. The third time the snapshot took 8 s, and it
   grows with the state. A fix would let a follower acknowledge new entries before it has the state.
   `docs/guarantees.md` states the limit.
8. Open, minor: if a replica moves to a new address during `tessera bench`, the report leaves it out
   of the comparison of states, and its `payload_copies` can be nonsense (47 and 66).

## The fourth check

Done by a fourth model that wrote none of the code, with the third's harness, checks and limits.
**All five runs passed, three of them on the final code, bf09d05.** Promise 4 keeps two known misses,
which were not run again: finding 7, and a leader's hung disk among slow ones ([spikes](spikes.md)).

The list at the top still matches the design's six promises and `docs/guarantees.md`. Also promised,
and not checked here: `tessera vouch`, that a repeated creation gives the same event, that data from
earlier releases opens, and that a client keeps its rate through slow syncs.

### Three test changes that followed a failure

| Change | As strict? | Evidence, at 67c37f1 |
|---|---|---|
| The replier fault tests use sixteen clients, not four (7604419) | Yes | The rate, the assertions and the proof of full queues are the same. With standby and probe replies removed, all three fail. The four-client version also passes |
| `channel.Allowances` replaced a draft simulator test | **Not quite: finding 10** | The draft was never committed, so only its description could be read. The unit tests catch all four faults planted in the allowance: never admitting, no lapse, no bound on bytes in flight, no credit |
| The harness gives a new member 78 s, not 33 s, before it is needed | **No**, as to the time to catch up | Seed 112 needed 35 s, and at a lower rate than seed 111. No promise bounds that time, and no other check changed. But the longer wait did not answer seed 111's failure, so seed 211 below has that run's load |

A later change, bf09d05, makes a new batching test count answers instead of bytes. It keeps the limits
of 90% and 50%, and fails without the allowance or without its guard, so it is as strict.

### Separate machines

Commit bf09d05 and seed 211, on eight virtual machines of 2 cores with an MTU of 60,000. The load was
100,000 requests/s for 470 s, with 99.5% of bodies thinned. The faults were the third check's, but a
fresh machine really took a lost one's place, at the same address. The replicas' machines were 84 to
100% busy when sampled, and a large benchmark ran on others that share their hosts.

| | Seed 211 |
|---|---|
| Histories, all linearizable; their operations; orders | 1,984; 225,644; 13,433 |
| Answers that the benchmark checked, all right | 40,153,013 |
| Answered writes found whole in 3, 4 and 5 logs, and in fewer | 2,527, 204, 633, none |
| Tries with no majority, none answered | 1,403 |
| Longest silence with a majority | 2.14 s |
| From starting a majority to the first answer, disks included | 4.7, 13.7, 9.8 s |
| Longest transfer stall | 0.40 s |
| From starting until ready: an emptied disk, the fresh machine, an old disk | 5.5, 19.5, 46 s |
| Forgeries caught | All nine |
| Verdict | Pass |

- The fresh machine was ready within the original 33 s. It had a machine to itself, though, and about
  half the state of seed 111's. The old disk rejoined with the most state, and took longer than that.
- As a measurement the run is void, because the generator lagged. Of its requests 14% timed out and 6%
  were shed, in a run that was often without a majority.
- Unsynced writes were not held in the process, so the power cuts kept the log's direct writes. The runs
  on one machine drop them. The five were frozen within 12 ms of their clocks before losing power.
- Copying the old disk back took most of the lone witness's 10 s. It then served beside the two that had
  missed commits for 6 s, until an intact replica had read its disk, and nothing was answered.

### One machine

As in the third check, at 20,000 requests/s and a load average of 12 to 25. All nine forgeries were
caught in each run.

| Seed | Commit | Copies, MTU | Histories, all linearizable | Operations | Orders | Longest silence with a majority | Verdict |
|---|---|---|---|---|---|---|---|
| 201 | 67c37f1 | thinned, 9000 | 3,204 | 366,863 | 21,979 | 1.13 s | Pass |
| 202 | 67c37f1 | `all`, 1500 | 3,403 | 390,089 | 23,705 | 0.90 s | Pass |
| 203 | bf09d05 | thinned, 9000 | 2,711 | 310,027 | 18,654 | 0.64 s | Pass |
| 204 | bf09d05 | `all`, 1500 | 2,956 | 338,069 | 20,415 | 0.74 s | Pass |

One hand-over in seed 202 and three in seed 204 timed out, so those faults were not aimed at the leader.
It had moved to a new address, and the harness gave the command the old cluster file, against the manual's
advice. Finding 8 showed again, and `docs/benchmarking.md` now states it.

### Findings

9. Eased in 192b6d3. `sim.Seeds/ReplierAfterAStall` failed at 67c37f1: with seed 21, an answer took 265 ms against
   the 250 allowed. That commit only exposed it. Of seeds 1 to 600, five missed before it and seven
   after, by up to 67 ms. At bf09d05, with the test unchanged, one of 1,200 misses: seed 578, by 19 ms.
10. Open. `channel.Allowances` copies the channel's calls to the allowance, and does not run the channel.
    With the channel's `on_sent` and `on_shed` calls deleted, no channel, client or scripted simulator
    test noticed, nor did `faults.Clients.TwiceTheCapacity`. At bf09d05 the channel's tests still don't.
11. Open, minor. With only three replicas in touch on saturated machines, a leader handed over three
    times in seed 211 because "clients do not get its replies", twice within a second. Nothing was cut
    between it and the clients. The rule is from de36426, and probably takes slow replies for lost ones.
    No path was silent for as long as 0.8 s then, and no run on one machine showed it.
