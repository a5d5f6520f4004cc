# Telling an old disk from a good one

Release 0.1.0 listed two mistakes that could lose a confirmed purchase under default settings:
restoring a folder or volume that held both the data and the marks, and starting a machine with no
mark on a copy of a founding directory.

We first wrote each as a `faults.LoneWitness` test. C, D and E sell two seats, C is rolled back, D and
E are cut off, and A, B and C are asked to hold the same seats. On 0.1.0 all three tests (the folder
copied back in place, data and mark from a backup, the founding directory) gave the second buyer the
hold. Nothing here was timed: no change touches the path of a record.

## Data and marks restored together

| Option | Verdict |
|---|---|
| Marks in the machine's state directory | Kept. It alone catches a block-level snapshot of the data's volume |
| The same, unconditionally | No. A container's own layer is gone at each restart, so all five would lose their marks at once. Such places are passed over |
| Record the mark's birth time | Kept. It covers an explicit `--marks`, containers, and backups of all `/var/lib` |
| Compare its change time | No. A recursive `chown`, as some orchestrators do at each mount, would disown all five |
| A second, unsynced mark on the machine | No. A power cut would set it back, which leaves a window |

The birth time alone was our first version, and it misses `cp` over an existing file, which keeps the
inode. So the mark also reserves space past its end, which truncation frees. That was tried on ext4
only. A file system that reserves nothing at creation is not held to it.

The chosen folder is recorded in the data directory. Otherwise starting all five from cron, with
another `HOME`, would lose five marks.

Marks from 0.1.0 record no birth, and an unpacked cluster of that release has to open. They are
believed once. A copy made before the upgrade is therefore caught only by the newer mark in the state
directory of the same machine.

## Founding directories

A copy is the same bytes as the original, and moving the original to its host is a copy too, so only
the group can tell them apart. Hearing a majority is not enough: two founders that never started and
one copy are a majority (`server.ByHand.ACopyAndTwoLateFounders`). So a founder waits for all the
others. If each of them, asked after this process began, is still in the founding term, then nobody has led yet: a leader needs three synced votes, its own among them,
and at least two of those are on other disks. So no earlier copy has acknowledged an entry.

We first argued that no earlier copy could even have voted, because a candidate synced its term before it asked for votes. It [no longer does](slow-disk-failover.md), so a copy may have
voted for a candidate whose term a power cut then undid. That vote counts only if its datagram outlasts the candidate's restart and this roll call, and the candidate stands in the same term again. If the new
copy then voted for another, the term had two leaders. [That is closed](late-votes.md).

It asks with the operator's status call, from the replica's own ports. That needs no new message and
no new firewall rule, and 0.1.0 answers it. Listening to heartbeats would have been shorter, but a late
datagram from the first founding would have passed for an answer.

Passing is recorded on disk. Asking again whenever the log is empty looked simpler, but two founders
that crashed during the first election would then rejoin, and could leave no majority.

## The way out

Both defences can be wrong about all five at once: after a move to new machines, or with a founder's
host down. We weighed a waiting state for doubtful disks against rejoining at once, as for any other
bad disk. Rejoining already keeps the files, so it only had to name their incarnation, and
`tessera vouch` brings them back. It is a command and not a flag of `serve`, since a flag stays in a
unit file and would switch the defence off for good.

## Which files `vouch` brings back

It first kept a rejoining replica's new files as soon as they had entries, "since those came from a leader". That was wrong: a catch-up needs no
leader. In [finding 27](independent-check-7.md) four moved replicas fetched from the intact fifth, `vouch` marked their unadmitted lives, and the group stayed down.

| Rule | Why not, or why |
|---|---|
| The longer log | The new life can be longer, and the old one still holds the promises |
| The oldest life, by the folders' names | It would revive files that the group had replaced, and a rejoin cut short leaves a gap in the names |
| The life that the logs' newest membership names | A snapshot leaves no membership in the log, so an admitted life could be deleted |
| **The same, counting each life's checkpoint** | Chosen. If nobody has the vote, it refuses |

A machine that is rolled back with a mark that is believed has [its own entry](probation.md).

## Details that the manual leaves out

As they stood at 66795804.

- *A replica's files (path; holds).* `DATA/spare-identity`: A copy from the first start on. It mends `identity` if the directory from `init`
  or `restore` is deployed again.
- *A replica's files (path; holds).* `DATA/state/checkpoint`: A copy of the newest checkpoint's `CheckpointMeta`, in an envelope `TCKP`. It
  says where the log goes on from if the state cannot be opened.
- *A replica's files (path; holds).* `DATA/lack`: Why the files are known to be old, so that no `vouch` or fence counts for them. It is set
  aside with them, and dropped when two histories meet.
- *What happens at a start (the replica finds; it).* A log that lacks only the frame in its mark: Puts that back, and keeps its vote.
- *What happens at a start (the replica finds; it).* A mark that is missing, damaged or a copy, or a log that has been written under another
  mark: Rejoins.
- *What happens at a start (the replica finds; it).* A cluster file with another number of replicas for its group: The same. On an empty
  directory it learns that from a ready peer, and exits then. A `/dev/vmclock0` that it cannot read, in a group of several: The same, unless
  it has `--without-vmclock`. `state/` or `segments/` with no identity, or an unused identity beside another life's files: The same.
- *What happens at a start.* A mark records its file's birth time or inode, and holds some space past its end. A copy has another birth, and
  copying over the file frees that space. So a mark that was brought back with the data is not believed.
- *The proof.* The file also says whether the disk has all that the replica has promised, which is true of a new incarnation, after a
  `vouch`, and once it has caught up.
- *Format.* the oldest segment, and from byte 128 any copy of the next frame. A third block has the file's inode and birth time, and a mark
  without it counts as a copy. So does one that has it in version 5, as an earlier release's `vacate` left it. A segment is reused only once
  the mark has passed it, so a missing segment is never mistaken for a trimmed one.
- *Damage and disk errors.* A replica checks stored bytes whenever it reads or copies them. To start quickly, it checks only the files'
  sizes, what it loads, and 64 MiB more. A background pass checks the rest at 32 MiB a second, from 30 s after the start and then daily.
- *Damage and disk errors.* A replica with a damaged state keeps its vote until all the others are ready, and then rejoins. If a copy, an
  export or the background pass met the damage, it serves meanwhile. After any other reader it goes on without its state, and if the group
  cannot spare it within 5 s, it fetches a snapshot instead. Only a state that cannot be opened at all makes it rejoin at once.
