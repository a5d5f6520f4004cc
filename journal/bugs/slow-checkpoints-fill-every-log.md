# Slow checkpoints fill every log

An outside tester (a model) found it. Its script was `disks-3`. 0.3.0 has it too, and it is still open.

**How it shows.** On every replica the log's writes are quick, but the checkpoints are too slow for the load. The logs fill, answers pause, and the leader can change. Nothing is lost.
The tester's preload gave all writes but the log's one shared rate. These are its runs of 25 to 30 s, with the rules for disks that this release has.

| Checkpoints' rate | Purchases | Log | Longest silence | Elections |
|---|---|---|---|---|
| 20 or 25 MB/s | 12.8 MB/s | 64 MiB | Under 50 ms | 0 |
| 14 MB/s | 12.8 MB/s | 64 MiB | 1.0 to 1.9 s | 0, 0, 1 |
| 10 MB/s | 16 MB/s | 128 MiB | 7 s | 5 |

In the last case 0.3.0 had a silence of 4.6 s, and 7 elections.

**Cause.** This is from the code. A log frees its room only when a checkpoint ends, and a full log takes nothing until then.
The [fix for overloaded disks](overloaded-disk-falls-silent.md) slows a log that is filling up, but its rests are multiples of the time that the log's own writes took. Quick writes make them too short.
A leader whose log stays full then hands over (`Fitness::check_room`). It picks a follower whose log is not full yet, and does not ask whether that log is about to fill too.

**Why it stays.** Nobody has tried a fix. It would have to pace the log by its checkpoint's progress, and so change the rules for overloaded disks.
The [last change to those](hiccups-pass-for-a-full-disk.md) caused three regressions and was undone, and no time was left to test another. It had raised this case's elections to between 2 and 10.
Until then, lower the load or give the state a quicker disk.

**Test.** `KnownIssues.SlowCheckpointsFillEveryLogAndCanMoveTheLead` asserts the miss in the simulator. The load fills a log in 2 s, and each checkpoint takes 4 s.
On 24 seeds the longest silence was 2.5 to 2.8 s, and the leader handed over on 23. So the test asks for a silence of over 1 s in every run, and searches up to eight runs for a hand-over.
Its control, with checkpoints of 100 ms, has no silence of 500 ms and no election.
