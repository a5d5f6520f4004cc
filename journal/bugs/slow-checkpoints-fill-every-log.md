# Slow checkpoints fill every log

An outside tester (a model) found it. Its script was `disks-3`. 0.3.0 and 0.4.0 have it too.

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

**Fix.** Once a checkpoint has taken half a second, or the last one did, the log rations the last eighth of its room. Its rate is what is left, divided by that time, so it never quite runs out.
The wait counts as a queue, and the group sheds its excess. A leader whose followers have room does not ration, so it still fills its log and hands over.
In the first version one large entry could overdraw the ration, and the next came 1.4 s later. The debt is now at most 200 ms.

**Cost.** A checkpoint that would have ended within that eighth now slows the sale for a moment. The tester's preload was not run again.

**Test.** In `SlowCheckpoints.*` the load fills a log in 2 s, and each checkpoint takes 4 s. Before, 24 seeds had silences of 2.5 to 2.8 s, and 23 a hand-over. Two seeds now have no silence of 1 s, and no election.
