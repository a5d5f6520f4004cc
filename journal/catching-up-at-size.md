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

Three first tries on a 32-core machine, whose one disk all five replicas shared, gave no figure.
One, at 5 GB, met its time limit during the power cut. That was never traced, and three later cuts did not repeat it. At 10 GB the disk of 80 GB filled. At 7 GB the fill at 220,000/s had
brought the group down to 8,000 answers a second before any fault, and two replicas were fetching snapshots. The wiped one was not ready after 120 s.

### On an idle 32-core machine

Each replica had four cores. Each figure is from one run. Those with a star had the rests that are described below, and that were not kept.

| State; requests a second; disks | A plain copy | A wiped replica is ready | Away for 15 s | After a cut of all |
|---|---|---|---|---|
| 10.3 to 11.3 GB; 125,000; in memory* | 6.6 s | 17.0 s, one snapshot, no call failed, p99 26 ms | 8.5 s, no snapshot, no call failed | First answer in 2.8 s |
| 6.6 to 7.7 GB; 150,000; in memory, before the fix of `Assembly::add` | 4.2 s | 13.9 s | | All ready in 2.8 s |
| 4.3 to 4.8 GB; 80,000; one for all* | 7.9 s, and 123,000 calls failed | 21.5 s, no call failed, p99 721 ms | | |
| 5.4 to 6.6 GB; 80,000; one for all, before that fix | | 30.3 s. 620845a was not ready after 35 s | | All ready in 7.3 s |

**A rebuild in twice the time of a plain copy was not reached**: it takes 2.6 times. I had suspected the source's reads and the pull window, and in memory it was neither.
`Assembly::add` took two fifths of the receiver's network thread, since GCC 12 copies a range byte by byte. The limit is now the source's network thread,
which is 98% busy at about 1 GB/s, half of that with the sale. The next step would be to seal and send chunks on another thread.

**A start is bound by the processor in memory**, where no function has a tenth of the time. On the shared disk the five replicas made 50,000 small reads a second, I think of journal pages, of which each checkpoint writes one for each event.

### Do spills, or the missing cap, make an overload worse?

**They did not start the collapse of the fill.** At 220,000/s five replicas write 1.5 GB/s. After 20 to 30 s of that the disk gave only 0.6 to 1.1 GB/s, and the logs stayed full.
620845a then answered 110,000 to 166,000 a second, and this version 48,000 to 205,000, with no spill and no snapshot under way. Both recovered with the disk. The fall to 8,000 did not come again, so what two snapshots added to it is not known.

**With too few cores every version sheds calls.** Here the group and its load share four cores, with 2 GB in memory. The three versions ran side by side.
The third rests for three times as long as each 32 MiB took, if commits were slow or calls were shed meanwhile. Seconds until ready, and calls that failed:

| Requests a second | 620845a | Now | With rests |
|---|---|---|---|
| 45,000 | 19; 0 | 16; 3,842 | 12; 0 |
| 55,000 | 20; 0 | 12; 0 | 19; 3,563 |
| 62,000 | 26; 31,067 | 15; 7,060 | Not ready after 33 |
| 70,000, at 2.7 GB. Answers a second in the worst 6 s | 44; 65,000 | 36; 56,000 | 44; 55,000 |

One run failed 6,000 calls well after its rebuild, so the smaller counts are within the noise. In the last row the sale does lose more without the cap.
The rests showed no gain there and made rebuilds longer, so they were left out.

## Three later fixes

- **Spills are encrypted**, with a key that only memory has. One kept erased payloads for as long as its peer fetched. To give it up after 100 s would have kept a large rebuild
  from ending while events are archived. Now a spill knows nothing of erasures, and a dead keeper leaves nothing readable either.
- **A spill begins when the snapshot is opened.** It had waited for the receiver to say what it needed, and a checkpoint in between cost a second snapshot (`Rebuilds.ADamagedSpillCostsOnlyASnapshot`, seed 14).
- **The background pass tries again if it is out of descriptors.** It had taken any error for damage, and so stopped a sound replica.

## Left

- A source that stays down costs what was fetched from it, and a keeper's restart costs its spill.
- A file that RocksDB compacts between two rounds is fetched again in its new form.
- A start still loads every live order.

## Changed fault tests

| Test | Why it is as strict |
|---|---|
| `a_new_replica_passes_over_a_damaged_source_which_then_rejoins` | The source now refuses, where the receiver did. The test waits for that, and also asserts that nothing was installed |
| The simulator's random runs | Half of the seeds give replicas room to spill, some of it too small or damaged. It is drawn from a stream of its own |

## A snapshot that the state outgrows

`faults.Transfers.TwoTrimmedPast...` once failed under TSan, with a replica still fetching after 30 s. Polling each replica's status showed no stall. The test allows one chunk of 4 KiB at a time, so a fetch made 0.5 to 0.9 MB a second,
while the load added 0.45 to the state. The replica that returned last had 8 MB to fetch and then 5 more, which took 18 s on a quiet machine. Each slower step before it makes that snapshot larger.

Chunks grew only once a whole round had been outrun. They now also double each second in which the fetch gains less than twice what the state grows, as they do for entries.
We did not double them whenever the log has passed the snapshot. That is true of every rebuild at the peak, and would lengthen the queue in front of the sale's bodies for nothing.

## Details that the manual leaves out

As they stood at 66795804.

- *Catching up.* If the log moves past that snapshot meanwhile, further rounds fetch what has changed, as long as each is under half of the
  last.
- *Catching up.* The spacing of a chunk's pieces gives the link's speed. Under 8 Mbit/s a snapshot keeps to a queue of 75 ms, so that
  statuses still get through. Replicas' files differ, so a snapshot from another source would start from nothing. The receiver therefore
  waits for a stalled source, for half as long as the snapshot has taken, unless the quorum needs it. If the source has led meanwhile, or
  the term has changed, it waits only 1 s.
- *Spilled entries.* It gives the spill up in these cases, and the peer then takes a snapshot: The spill fails, outgrows the free space or
  passes 2 million entries. It must never stop the replica that keeps it. The peer is still away, and the spill is twice the state's size or
  the state is under 64 MiB. A snapshot is then quicker. The peer has been away for 15 minutes.
- *The cluster file and its settings (setting; default; meaning).* `receive_slots`, `transfer_chunk_bytes`: 8, 256 KiB: How many chunks it
  then fetches at once, and their size, which grows up to 4 MiB if it loses ground.
