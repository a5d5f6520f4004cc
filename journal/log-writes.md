# How the log writes and syncs

The log must take 500 MB/s and 50,000 records/s a replica, and sync a lone record at once. All figures
come from `storage_speed` on one 32-core VM (ext4 on virtio, write-back cache, no FUA), while other
people were compiling on it. Two runs, both given.

## Sync method and writes in flight

Back-to-back durable direct writes into a file laid out beforehand. Median time, and MB/s.

| Write | `fdatasync` | `O_DSYNC` | `fdatasync`, two in flight |
|---|---|---|---|
| 4 KiB | 150, 151 us | 126, 146 us | 196, 186 us |
| 256 KiB | 258, 202 us; 954, 1233 | 254, 234 us; 960, 1058 | 423, 344 us; 1169, 1465 |
| 4 MiB | 2.8, 2.7 ms; 1446, 1558 | 2.5, 2.7 ms; 1623, 1535 | 5.5, 5.2 ms; 1515, 1591 |

`O_DSYNC` is within the noise: without FUA it is a write and a flush too. It would also flush once for
each frame instead of once a group, so we keep `fdatasync`. A second write in flight adds about 20% at
256 KiB and next to nothing at 4 MiB, and makes each write 1.2 to 2 times slower. One writer whose
groups grow with the load already reaches the disk's limit, so we keep one. Both options were measured
as raw patterns only, and never built into the log.

## Against the floor

The floor program writes, syncs and acknowledges over UDP, with no mark and no checksum (one sink, one
run). The log's times run from when a record was due until it was reported, mark included.

| Load | Floor p50, p99 (ms) | Log p50, p99 (ms) |
|---|---|---|
| 200 x 1 KB/s | 0.95, 1.46 | 1.13, 1.64; 1.39, 4.75 |
| 10,000 x 10 KB/s | 0.43, 1.78 | 0.63, 0.96; 1.18, 5.48 |
| 50,000 x 10 KB/s | 0.87, 12.1 | 0.99, 1.73; 1.01, 5.53 |
| 100,000 x 10 KB/s | not run | 1.24, 5.58; 1.37, 10.4 |

Flat out the log took 1,303 and 1,712 MB/s. At 50,000 records/s the appending thread spent 0.8 to 1.0 us
on a record of 10 KB. A lone record takes far longer than two back-to-back 150 us syncs, for the floor
too, and the longer the machine has been idle the worse it is.

## A wrong guess

I believed that a chain of checksums with a salt for each start was enough for torn tails. The test
that cuts power again and again (seed 424) returned a record that an earlier recovery had dropped. A
torn frame keeps its header, and a later torn write can supply the very blocks that it lacks. Recovery
now erases the header of each torn frame, and that seed passes.

## Details that the manual leaves out

As they stood at 66795804.

- *The path of a record.* A record is durable when both are synced. A frame of up to 3,968 bytes does not wait for two syncs in turn: the
  mark carries a copy of it, so both can be synced at once.
- *The path of a record.* At every sync it looks at the identity, the mark and the newest segment, and at whether a name has changed in the
  folders of the log and the state. If one has, it looks at all their files first. So it confirms nothing once a file has been deleted, or
  another has been renamed over it.
- *The path of a record.* A write into an older segment, or another size of a state file, changes no name. The replica looks for those as
  often as half a percent of the writer's time allows, and at least once in 2 s. If only a segment's time has changed, as by `touch`, the
  replica reads it again, and goes on if every frame is still there. Its writes wait meanwhile. Other bytes in a state file of the same size
  are damage, which its checksums find. A checkpoint counts only if all its files are there. If a file or the directory is gone or replaced,
  the replica exits and keeps its mark, so you can put them back.
- *The path of a record.* The log's segments are written out at the first start, and then recycled. At moderate rates it goes round in about
  256 MiB, which a write cache can absorb. If a checkpoint is late, the log adds segments rather than stall. `build/bin/storage_speed
  NEW_FOLDER` times a disk under these patterns.
- *What happens at a start.* A start first syncs every file of the log and the state, and the folders above them. They may be a copy that is
  still only in memory.
- *Format.* The checksums form a chain that stale frames do not fit. The salt is new at each start, so that frames behind a torn one never
  fit again. Its top 28 bits name the mark that this start had, and its lowest 8 are from that mark's count. So a start tells its own last
  writes, which the mark may lack, from those of another machine.
