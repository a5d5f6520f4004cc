# Catching up and starting with a large state

**The problem.** With 3.6 GB of state and a log of 144 MB/s, an outside tester (a model) saw a wiped replica install five whole snapshots in
146 s and never get ready. An install read every file, peers kept only about five seconds of that log, and each fetch began from nothing.
A restart lost its place in the same way, and sooner, since peers kept nothing extra for a replica that was silent.
`Rebuilds.WithNoRoomToSpillTheSameScriptFetchesAgain` shows it in the simulator.

## Who keeps the entries

| Option | Why not, or why |
|---|---|
| Only make the install quick | It still loads every live order, so some size would outlast the memory again |
| Make the receiver hollow at its snapshot's index | Its entries are then in memory, which is the same bound in another place |
| The receiver spools entries to its disk all the while | It would outlive its source's death during the replay, and spare the peers' disks. But it does nothing for a replica that is down, and two transfers would share the slots. Not built |
| Peers leave their logs untrimmed | A start reads the whole log, and a log holds the holds' payloads too |
| **One peer spills the entries that leave its memory** | Chosen. One mechanism covers restarts and installs, the receiver hardly changes, and the other peers write nothing more |

So the receiver takes its entries after the install, not during it. The rounds of a snapshot stayed, while each halves the last:
they move only what the state kept, and they shorten the replay, during which the death of the one keeper costs a new snapshot.

The cap of 200 MB/s went, since a log can be quicker than that. The pull window still bounds the queue on the link.

**Wrong guesses.** Each of these cost a restarted replica a snapshot:

- I gave a spill up once `retained_bytes` of it were unwritten. But a checkpoint frees up to a whole log at once. Entries now wait in memory for the disk.
- I judged by the peer's commit whether the spill could still help it. After a power cut that is a little older than its log.
- One timeout shunned the only replica that had the entries.

## When bytes are checked

[Earlier](start-up.md) a start read everything, so that no damaged replica could vote. But a vote rests on the log, which is still read whole,
and damage that came a second after the start was never found by that. Every read was already checked. Now an export checks what it gives,
a paced pass reads the rest, and a start reads at most 64 MiB, which for a small state is all of it. The full read had a second job, finding
erased payloads that were not yet zeroed. The janitor now looks at just those places.

## Figures

`scripts/bench-large-state`, with the group and its load on four cores of a machine at a load of 40 to 105, and the disks in memory. Seconds:

| State; requests a second | Step | 620845a | Now |
|---|---|---|---|
| 1.7 GB; 15,000. Two runs each, in turn | A plain copy | 1.3, 1.5 | 1.2, 1.1 |
| | A wiped replica is ready | 11.7, 11.2 | 9.5, 7.8 |
| | The first answer after a cut of all | 2.8, 2.9 | 2.6, 2.1 |
| 0.6 GB; 20,000; `retained_bytes` 4 MiB. One run | A wiped replica is ready | 9.1, two snapshots | 3.9, one |
| | One that was away for 8 s | 7.0, one snapshot | 2.5, none |
| 3.2 GB; 40,000. One run | A wiped replica is ready | 29, no call failed | 47, and 365,000 failed |
| | One that was away for 15 s, as the load ended | 26, one snapshot | 3.4, none |

In the run that failed calls, 35,000 had already failed during the plain copy, and a build ran beside it. So cores were short, but the
snapshot's missing cap may have added to that.

**A rebuild in twice the time of a plain copy was not reached**: it takes seven or eight times. I suspect the source, which reads and checks one MiB at a
time on one thread, and the pull window, which takes a slow answer for a full link. Neither was profiled.

**Nothing was measured at 10 GB.** Three tries on a 32-core machine, whose one disk all five replicas shared, gave no figure.
The first, at 5 GB, met my time limit during the power cut, for a reason that I did not trace. At 10 GB the disk of 80 GB filled, after a plain copy of 31.8 s. At 7 GB the fill at 220,000/s had
brought the group down to 8,000 answers a second before any fault, and two replicas were fetching snapshots. The wiped one then took 107 s to
its install, and was not ready after 120 s. Whether spills and uncapped snapshots make such an overload worse than in 620845a is not known.

## Left

- A source that stays down costs what was fetched from it, and a keeper's restart costs its spill.
- A file that RocksDB compacts between two rounds is fetched again in its new form.
- A start still loads every live order. With 1.5 GB of 1 KB orders that took 0.44 s on four cores, from a disk in memory, so about 3 s at 10 GB.

## Changed fault tests

| Test | Why it is as strict |
|---|---|
| `a_new_replica_passes_over_a_damaged_source_which_then_rejoins` | The source now refuses, where the receiver did. The test waits for that, and also asserts that nothing was installed |
| The simulator's random runs | Half of the seeds give replicas room to spill, some of it too small or damaged. It is drawn from a stream of its own |
