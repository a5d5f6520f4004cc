# What a following backup copies

**The problem.** A lost region cost every order since the last full backup. The goal: lose under 10 s at 100,000 requests a second, for under 5% of the rate, with rounds whose cost does not grow with the state.

**Options.** Only the second was built, so the first has no numbers.

1. *Ship the log.* A round's cost would be strictly that of the new requests, and any replica could be the source. But most payloads are on only three replicas, the log reaches back only seconds at full load,
   a restore would have to replay it, and old points and erased payloads could go only by taking a new full copy. So it needs the second option as well.
2. *Ship what a checkpoint's files have gained.* Tables never change, and payload files and the manifest only grow. It needs no new message, and a point unpacks into an ordinary backup, which the existing code settles and restores.

**What that costs.** Replicas' files differ, and names hold only within one run. So a source that restarts means a full copy of its group. Compactions are copied too: a usual round does not grow with the state,
but the round after a large compaction, or after the rewrite that follows an erasure, has all of RocksDB's part. Each point also lists every file, in about 40 bytes each.

**Moves.** A single backup holds its leases while it copies. Rounds would then hold them nearly always, and no source could drop an event that has left. So a round holds them only until every checkpoint is frozen,
and rests for at least 0.7 s, which is longer than a mover waits between tries. A series is one tenant, so no checkpoint has half a package.

**Verified.** Loading a point costs as much as the state, so a round does not. The replica checks each table and payload against its stored checksum as it sends it, and the manifest's new records too.
The command reads back what it has synced. It asks group 0 again after the freeze whether a group was added. `verify-backup` does load a point.

**Two changes to replicas.** A wipe replaced a payload file under the same name, though exports called it immutable. A following backup would have kept the erased payload for ever, so a wiped file now gets a new name.
And an export checked a file from its start, which meant reading up to 16 MiB for each busy event in each round. A read that begins where an earlier checkpoint ended is now checked from there.

**Not merged.** The single backup shares `Round` and `Source`, but keeps its format. It purges erased payloads and settles moves when it is taken, which a point leaves to the restore.

**Deleting.** A point takes files only from the one before it, and new files have higher numbers. So the oldest and the newest point alone tell which files are unused.

## Where it met 0.4.0

It was written beside that release, from the single backup's code, and so lacked its fixes. Tests failed for three: on a short queue it never made a point, an erased payload stayed for good, and it followed a group whose replicas may not rename wiped files.
Both kinds now share the shrinking pieces, the rule for leases and the check of a record's padding. It refuses a group before format 6.

0.4.0 checks a manifest by opening the database, which takes longer as the state grows. A read of only the manifest's end is checked by its records' checksums, from the start of their block.
0.4.0 also compares what it reads twice. So if an earlier offset is asked for later, the check begins again there, and compares the pieces that it has already given.

**Encrypting a single backup.** A second encrypted format would have needed its own reader. Instead the backup is put together in a scratch folder, and stored as a trail of one point.

## Measured

These figures are from before it was merged with 0.4.0.

`scripts/bench-backup --dir /dev/shm --log-mib 96 --seconds 20` ran 25 replicas at 100,000 requests a second, with up to two moves a second and an encrypted backup. It killed every process, restored, and compared each sold place with the old cluster's.
They had 12 cores of a 32-core machine, which compilers and simulators used too. No restore lacked an order from before the time that it stated, or had one that the old cluster lacked.

| The machine's load average | A round took | The oldest lost order was from |
|---|---|---|
| 57 | 0.3 to 0.9 s | 1.2 s before the end |
| 82 | 1.0 to 2.9 s | 2.5 s |
| 100 to 125 | 1.0 to 5.6 s, and rising | 4.5, 9.1 and **10.1 s** |

A round makes dozens of round trips to a group, each through several threads, so it slows down when those wait for a core. A slow round then leaves more for the next. Moves add to that, since the target's files are all new.

**The cost.** Every run held 97,000 to 102,000 requests a second, with or without the backup, which itself took 0.11 cores. In three alternate pairs the replicas took 5.44, 5.56 and 4.94 cores with it, and 4.90, 5.33 and 4.75 without:
11%, 4% and 4% more. Later runs without it took up to 6.1, so the noise is greater than the effect. The small logs also make checkpoints more frequent without a backup. What it takes from the highest rate was not measured.

**A growing state.** One replica ran `bought.toml` at 20,000 a second for 100 s, while its state grew from 70 to 680 MB. The first rounds and the last copied 19 to 25 MB in 0.3 to 0.5 s, for 0.06 cores. One round in 50, probably after a compaction, copied 124 MB in 1.2 s.

**Tried and dropped.** Letting the reads of several small files share a round trip. Its rounds took 0.2 to 2.0 s against 0.3 to 0.9 at a load of 60, and 0.5 to 3.0 s against 1.0 to 2.9 at 85, so it showed no gain.

## Details that the manual leaves out

As they stood at 66795804.

- *Following the cluster.* It prints its lag, retries failed rounds, and resumes after a kill. It rereads the cluster file and keys, and
  refuses a cluster whose upgrade is not finished.
- *Following the cluster.* On a full disk, rounds fail and the points stay.
- *Following the cluster.* A folder takes one command and one cluster. A restored cluster needs a new folder.
