# An overloaded disk caused silences and elections

An outside tester (a model) found it in 0.3.0. Its script was `stress-known-H6`.

**How it showed.** With purchases at twice what disks of 20 MB/s take, a healthy group answered nothing for 5 s, and changed its leader.

**Cause.** There were three.

1. The log could have 48 MiB unsynced, whatever its disk's rate. Admission saw no queue there, and the writer reported only at the end of it all.
2. A checkpoint writes each purchase again. With half of the disk it only keeps level with the log, so a small log filled, and stopped until the checkpoint had ended.
3. A leader whose log was full, or whose disk trailed the others during its checkpoint, handed over to a replica that was as loaded.

**Fix.** The existing bound on the backlog now follows the disk (`DiskPace`). It is what the disk writes in 100 ms, by the time that the last writes took without their sync.
The excess waits in the pool or in a follower's window, which admission already counts. A burst that came before the disk slowed is synced in parts.
A log that is over half full rests between writes during a long checkpoint, the longer the fuller it is. A leader that is held back in these ways does not hand over, unless its followers have proved quicker.

| Log | Purchases offered, of the disks' rate | Longest silence | Elections | Answered a second |
|---|---|---|---|---|
| 512 MiB | Twice | 0.24 s | 0 | 1,320 |
| 128 MiB | Twice | 0.24 s | 0 | 1,190 |
| 32 MiB | Twice | 0.22 s | 0 | 1,160 |
| 256 MiB | 1.2 times | 0.35 s | 0 | 1,280 |

Each is one run of 40 s on a busy machine. A hold and a purchase are two answers, and each purchase is written twice, so the disks allow about 1,250.

The first version still wrote 4 MiB at once in one run of five. The leader asked for room before each entry, but separate payloads reach the log only later in its turn. It now counts them itself.

**Rejected.**

| Option | Why not |
|---|---|
| Syncing in parts, alone | It was tried first. The largest sync fell from 30 MiB to 3, but a silence of 4.4 s and an election remained, from the other two causes |
| Counting the oldest unsynced record's age as a queue | Slow syncs would count too, and a light load would be shed |
| A cap by the rate of commits | It would throttle disks whose syncs are merely slow |
| Comparing the leader's last sync with its heir's | A volume that is limited by a bucket of tokens looks quick whenever it has any to spare, as it has between its checkpoints |

**Caused by this fix.** A leader whose disk alone was slow could [keep the lead for good](slow-leader-keeps-the-lead.md). It can still hold the group at its rate for a while.
A disk that only answered late [was taken for a full one](late-writes-pass-for-a-full-disk.md).

**Limits.** Only the time of writes tells the rate. A file system without direct writes spends that time in the sync, so there the bound stays at 48 MiB.
The least backlog of 512 KiB and a rest take over 500 ms beside a checkpoint, on a disk of under 4 MB/s.
A disk that slows down in the midst of a rush may first have to write one frame of 4 MiB.

**Tests.** `slow_disk.an_overloaded_disk_causes_no_silence`, `overloaded_disks_cause_no_hand_over_through_their_checkpoints`, and `DiskPaces.*`.
