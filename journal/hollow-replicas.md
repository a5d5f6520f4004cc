# Logging ahead of the state

## The problem

Promise 4 says that a connected majority answers within 3 s. It did not if one of the three needed a
snapshot, since a follower acknowledged nothing until it had one. The independent check measured
silences of 3.3 to 16 s, and they grow with the state. No faster transfer can bound that.

## The idea

In this design a follower needs no state to be useful. It logs entries and keeps payloads, and any one
replica with the state can do all the replying. So a voter that the quorum needs restarts its log at a
recent committed point, and fetches the snapshot on the side. It is *hollow* meanwhile.

## What makes it safe

The first sketch let a follower skip to any committed point, such as its snapshot's. That can lose data:

1. A, B and C commit up to 100. D skips there, and with A and B commits up to 200.
2. C returns, and skips to 200. It drops its log, which was the third copy of entries up to 100.
3. A and B lose their disks. Entries between C's checkpoint and 100 are gone, after only two failures.

| Option | Why not, or why |
|---|---|
| Keep the old log beside the new one, and fill the hole from peers' entries | Two logs in memory and on disk, for a path that almost never runs |
| No checkpoints while a hollow replica is needed, so that any checkpoint is a safe point | Deadlock: if the source dies, the other's checkpoint may be too old, and it may not make a newer one |
| Mark hollow places in the membership | Changes the format of entries and checkpoints, and the marking entry itself needs the hollow votes |
| **Skip only to the *solid* commit, which a majority of whole replicas acknowledged** | Chosen. One that lacks the point is not in that majority, so it drops nothing that counts. Any three replicas then include one that holds the point whole |

The simulator's oracle checks this at each skip, and the planted bug `hollow_counts_as_whole` shows that it can fail.

No format's version changed. A hollow status is one whose `applied` is below its `base`. The solid commit
follows a status, where earlier releases ignore it, and is the index of a vote record, which was unused.

## Other choices

**A hollow replica may lead.** The first sketch forbade it. But after a second failure it may have the
longest log of the three left, and refuse its vote to the only whole one. Letting it lead leaves
Raft's elections untouched. It hands over as soon as the whole one has caught up, if that one could win.
At first it did not ask. When it was the only link between two whole replicas, it was elected, handed over
within 15 ms, and was elected again some 450 ms later, until its snapshot was done. A pause after each failed
hand-over would only have thinned those elections out, so each status now says whom its sender hears.

**The log grows with the snapshot.** A hollow replica cannot trim, and at 400 MB/s it would fill its
budget in 3 s and then stop the group after all. The first ration (a0210b4) was by time: a share
(t + 1) / (t + 7) of a fixed room, which never runs out. I thought that this made silence impossible. The
independent check showed otherwise. With 800 MB of state, a 64 MiB log and links of 100 Mbit/s, almost
nothing was answered after 43 s, because the few entries that still fitted went to calls long given up.
Now each byte fetched allows one byte of log, and the same run's longest silence is 1.75 s. The price is
disk: about the snapshot's size again.

**Entries come before the snapshot.** At first a hollow replica kept its slots for the snapshot, and took
any missing entries by repair. One that fell 2,400 entries behind took 5.95 s over them, behind its own
snapshot, which also overran the link fourfold: a slot asked again after 30 ms, though its bytes were only
queued behind the other slots'. Now the snapshot pauses for entries, a piece puts off the later slots'
timers, and a hollow replica halves its slots when chunks queue.

**Only on demand.** A follower that is not needed stays whole. Taking live bodies would slow its snapshot.

## What the simulator found

`--slow-snapshots 5000` strands replicas and makes each snapshot take 5 s, so only a hollow quorum passes
the 3 s check. Three seeds in four take a foothold.

| Failing seeds | Cause | Fix |
|---|---|---|
| 20 of 277 | I had guessed that each replica could count the solid commit for itself. One that had learnt the commit from a peer, or had restarted, knew too little, and had already forgotten the entries after what it knew | Statuses carry it, it is logged before each checkpoint and trim, and entries after it are kept |
| 14 of 1,500 | Mostly a hollow leader that went on leading. Also a whole replica that stayed with a snapshot though entries had turned up | Hand over; give the snapshot up |
| 4 of 12,000 | A snapshot's source had fallen behind a second foothold, and its rounds never ended. A replica with a stale tail did not know that the peers' oldest entry was committed | Change source; offer footholds whenever the solid commit is stuck, not just the commit |
| 2 of 12,000 | Entries committed at the rationed rate, but a new call waited behind 3 MB of ordered ones | The leader lets little wait uncommitted, so that the pool's newest-first rule applies |
| 8 of 14,000 | The same, with the ration by bytes: one entry could be seconds of it, and a new leader ordered its whole backlog | Entries are cut to that room, from the moment that the healthy quorum includes a hollow replica |

Two scripts found more. A follower appended its whole window at once, and the payloads that followed
overdrew the ration by 0.6 s. And once restarts remembered the commit, a leader no longer saw a quorum's
progress below the commit, and stepped down.

## The others cannot trim either

At first whole replicas trimmed past the solid commit once their logs were three quarters full. The
independent check then lost both hollow disks, after restarting both whole replicas. The fifth replica
held exactly the solid commit. It could not skip, and nobody had the entries that followed, so the group
was silent for 11 s. Letting it skip again would need the two logs that were rejected above. Instead nobody
trims or forgets past the solid commit. That is bounded, because every commit past it passes through a
hollow log.

## Left

A leader that has itself installed a snapshot past the solid commit has no foothold to offer. The simulator
has not found a majority that waits because of it.

## Two later stalls

**Catch-up never ended behind a slow link with a deep queue**, in the release too. At 2 MiB/s, eight chunks take
a second to drain. The last slot timed out, all were asked for again, and the queue grew. Excusing slots that wait
behind others' pieces was not enough: the statuses queued as well, so the replica heard nobody, took itself for
caught up, and dropped its slots. Half of 10 MB had come after 20 s. Now silence alone decides nothing while slots are
open, and the snapshot's window became the slots' own, with a limit of 150 ms. A lower limit would starve a catch-up on
machines where live traffic alone queues for 100 ms.

**A hollow replica ignored probes.** In one of 3,000 seeds (710262), a client could not reach the leader, whose only
followers were hollow and had dropped its bodies while far behind. Nobody asked for them again. A hollow replica now does.

With two followers 38 s behind at 100,000/s, three runs in turn had silences of 2.42, 2.47 and 2.47 s at 95cc609, and 0.58, 0.57 and 0.57 at 9c7c5e3.

## Details that the manual leaves out

As they stood at 66795804.

- *4. A majority goes on, and a minority is silent.* A replica that is merely far behind does count, even while it fetches a snapshot. The
  group then takes in only about as many bytes a second as that snapshot does, and slows further to keep its unapplied log under 2 GiB of
  memory. After a minute of full load it takes about 4 MiB a second, and after tens of minutes it all but stops.
- *When the quorum cannot wait for a snapshot.* The commit is **solid** as far as a majority has it in both state and log. If the solid
  commit is stuck, the leader offers it as a **foothold** to each voter that is behind. One that cannot catch up in time restarts its log
  there, and is **hollow** until its snapshot arrives. A foothold cuts a replica off from its own state. So if no peer has a sound state to
  give, a replica that has one, even a damaged one, declines unless some peer can answer clients and none has the entries that it lacks.
- *When the quorum cannot wait for a snapshot.* A hollow replica acknowledges and votes, but cannot answer, since it has no state. It may
  even lead, because its log may be the longest, and hands over once another has caught up.
- *When the quorum cannot wait for a snapshot.* A replica whose state proves damaged also goes on hollow. It rejoins if all the others are
  ready, and otherwise keeps its vote and fetches a snapshot (`transfers/self_check.h`). If nobody has a sound state, its host starts it on
  the damaged one again, where every read is checked.
- *The cluster file and its settings (setting; default; meaning).* `log_bytes`: 1 GiB: The log's size on disk. It can grow while a
  checkpoint is late, and by half plus a snapshot's size while the majority needs a replica that is fetching one. Unapplied entries may then
  take twice `log_bytes` of memory, or six times `retained_bytes` if that is more.
