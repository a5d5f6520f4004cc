# A disk that only answered late was taken for a full one

The developers saw it when they timed the release beside a program that wrote to the same disk. The [fix for overloaded disks](overloaded-disk-falls-silent.md) caused it, and no release had it.

**How it showed.** A group shed purchases that its disks could carry, and that 0.3.0 carried. Three replicas took purchases of 16 KB for 15 s, on imitated disks. Each figure is one run.

| Each write takes | Calls | 0.3.0 shed | Before the fix | With its first version |
|---|---|---|---|---|
| 50 ms on average, at random, and each sync 20 ms | 18,026 | 0 | 1,508 | 0 |
| 120 ms | 15,050 | 0 | 2,620 | 0 |

**Cause.** The log took what its disk had last written in 100 ms, and two writes share that backlog. If a write takes over 50 ms whatever its size, each is therefore smaller than the last, down to the least backlog of 512 KiB.
A disk does that behind another program's queue. So does one without a volatile cache, whose slow "syncs" are spent in the write.

**Fix.** The log now measures how long a small write takes. After a large write that was slow, it now and then writes its end block twice more, and times the second.
The backlog may take four such latencies, as it already could take four syncs. A write of under three latencies can only raise the estimate of the disk's rate.

**Caused by the first version.** It timed a single small write. An outside tester (a model) showed a throttle that makes each write pay for the one before (`disks-1`). There the small write took as long as the large one should have, so the backlog fed itself.
Overloaded disks of 10 MB/s then committed nothing for 2.3 to 2.7 s, against 0.8 to 1.2 s before. Now the first small write only settles that debt, which counts towards the next write's time, and a replica's own checkpoint cannot raise the latency past 50 ms.

| Version | Longest gap behind that throttle | Shed, with random writes of 60 and of 100 ms on average |
|---|---|---|
| Before the fix | 0.8 to 1.2 s | 41%, 45% |
| The lesser of two small writes | 0.8, 1.0 s | 7 to 8%, 4 to 11% |
| The second of two, often, with its debt not counted | 6.3 s | |
| Now | 0.8, 1.0, 1.3 s | 0.03%, 5% |

**Rejected.**

| Option | Why not |
|---|---|
| A larger least backlog | It only moves the limit, and a disk that is really slow then falls silent for longer |
| Taking the quickest recent write for the latency | Under load all writes are of one size, so a late disk and a full one look alike |
| Fitting a line to the writes' sizes and times | A checkpoint that begins changes the rate at the very moment that the sizes change |

**Cost.** While large writes take over 25 ms, one commit now and then waits for two more small writes. A quick disk gets none.

**Limit.** The log writes at most 4 MiB at once, so it takes about 20 MB/s at 120 ms a write. The test first offered just that, and failed in 1 run of 10 with its backlog at 16 MB.
Behind such a throttle, gaps still pass 500 ms. Writes that take 100 ms at random still cost some calls, and so does a disk that begins to answer late during a checkpoint.
A log that is over half full still rests during a long checkpoint, also if that is slow for latency alone. The five groups were not timed again beside a real writer.

**Tests.** `slow_disk.a_disk_that_only_answers_late_sheds_nothing`, `DiskPaces.WritesThatOnlyAnswerLateLetTheBacklogGrow` and `ItsOwnCheckpointMakesNoDiskPassForALateOne`.
Two more assert what is left. `AThrottleThatChargesTheNextWriteIsExpectedToPassForAQuickDisk` follows a trace of a real replica, where 4 MiB returned in 1 ms and the next small write took 407 ms.
`WritesThatAreLateAtRandomAreExpectedToPassForAFullDisk` shows late writes that cut the backlog after a lucky small one. The small writes take the disk's time too, but the cuts shed far more. [An attempt to mend them](hiccups-pass-for-a-full-disk.md) was undone.
