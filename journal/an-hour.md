# An hour of selling under faults

**The aim.** One group sells for an hour with random keys, a fault every minute and every answer checked. Memory levels off, and the last ten minutes' p99 is within a fifth of the first ten's.

Both runs were `scripts/bench-hour --rate 60000`, with five replicas and the benchmark on six cores of a 32-core virtual machine. **Compilers and tests shared those cores and the disk**, at a load of 24 to 128.
The generator fell behind, so the waits are void as a measure of speed. The rate is what those cores and 30 GB of disk allowed, and not the highest.

## The first run: restarts kept the dead bytes

It was stopped after 11 minutes, because each replica's state grew by 250 to 300 MB a minute though events were being archived. One replica had 3,117 MB of blob files for 826 MB of live values.

A rewrite began once an estimate of the dead bytes reached 60 to 100% of the live ones. That estimate began again at each start, and counted earlier dead bytes as live, so a replica that restarted every five minutes never got there.
The fallback was to collect garbage in ordinary compactions. RocksDB had counted 1,808 MB of it, but its compactions seldom reach the oldest files.

| Option | Verdict |
|---|---|
| Keep the estimate in the checkpoint's header | Not built. The estimate is also low for busy events, since it goes by the size of the tables, where quiet events' payloads have most of the keys |
| Raise the estimate to RocksDB's count of garbage after each checkpoint | Kept, in place of the fallback. The count is in the manifest, so no format changes |

## The second run

It had that fix and the [staggered checkpoints](checkpoint-tails.md), but not their slower pace. All 60 faults struck. **The check passed**, with 216 million answers, 10.6 million orders read back and five replicas compared.

| By ten minutes | 1st | 2nd | 3rd | 4th | 5th | 6th |
|---|---|---|---|---|---|---|
| The largest replica's peak memory (MiB) | 3,333 | 3,524 | 3,492 | 3,460 | 3,461 | 3,460 |
| The cluster's peak disk (GiB), of which 5 are logs | 15.1 | 16.9 | 18.8 | 15.8 | 17.0 | 16.0 |
| The median second's p99 (ms) | 70 | 106 | 94 | 61 | 41 | 43 |
| Calls that failed over 10 s after a fault (thousands) | 100 | 335 | 658 | 80 | 7 | 1 |

The benchmark's own memory stayed at 2.0 GiB from the 14th minute on.

## What it leaves open

- **No replica lived longer than five minutes**, since every fifth fault is a power cut. So memory does not grow with the history, but a slow leak would not show.
- The p99 did not rise, but the other work eased towards the end, and could hide a rise.
- Memory peaks 0.9 GB higher than in the first run, probably in the rewrites. That was not traced.
- 1.1% of calls were shed or unanswered. Half of those were away from any fault, and most of the rest followed four of the twelve power cuts. The other eight failed under a thousand calls each. The longest silence was 5.4 s, and a cut lasts 2.
- The wait before a rewrite for erasure still begins again at each start, as [the manual](../docs/corrections.md) says.

## The question for separate machines

Does a group on five machines of its own, with 40 million buyers and 400 events, keep its memory and its p99 level for an hour at 250,000 random keys a second, under a fault every minute?
One machine cannot say. Its disk holds five states only at a low rate, and other work shares its cores.

The faults repeat every five minutes: the leader is killed, a replica is wiped, the leader is paused, four are killed, and two are killed. Replica 4 is only ever paused, so that a slow leak would show.
An event is archived when half of it is sold, as in `scripts/bench-hour`. So about 50 million keys are live, and the run does not reach [the bound on their memory](random-keys.md#registers).
That keeps the state the same size at any rate, so the machines set the rate and the disk does not. It is not the highest that they would carry without faults.

The machines are virtual: five of 5 cores with 24 GB of free disk, and three of 7 cores for the load. A trial of one minute at 220,000 a second had a p99 of 27 ms in its median second. Replicas took 2.9 GiB, and 4.5 while one caught up.
The bound stated beforehand is therefore 7 GiB for a replica, which leaves 2.5 for the orders, buyers and keys. The build is b007b98a with the changes that [many-events.md](many-events.md) ends with.

What else grows in such an hour was read from the code. Orders (170 bytes), buyers (up to 96) and the fates of holds (2 bits) stay until their event is archived, and the seats bound the first two. An archived event keeps a record of a few hundred bytes.
The benchmark's record grows on its disk, and by 64 bytes of memory for each chunk of 60 KiB.

### Its first minutes

A replica loaded 5 GB of state in 3 to 5 s, but was ready only after 9 to 26 s. After four were killed, answers stopped for 5 s, slowed for 15, and stopped again for several seconds with no fault. One of the four fell so far behind that it needed a snapshot, and had 16 GB on its disk meanwhile.

The likely cause is that a start leaves the shelves empty. The workload repeats 2,500 keys a second, up to 30 s old, and the apply thread waits for a read of each: 30,000 reads in a restarted replica, and 12,000 in six minutes in the one that ran on.
The read-ahead then took half as much processor time as apply, since it hands every key to its threads, and not only those that the index knows. Neither was taken away to see whether the symptom goes.
The mend to try is to read the newest bundles back onto the shelves in the background after a start, and to ask the index before waking a reader.

### Two attempts, and neither lasted the hour

**No answer of either was checked,** since the check comes at the end.

The first was stopped after 11 minutes. With 400 events the state reached 12 GB, and a replica that fetched a snapshot beside its old state filled its disk.

The second had 120 events at 200,000 a second, on the same machines and build. It was stopped after 44 minutes, with a fault in each.

| Minutes | 1 to 10 | 11 to 20 | 21 to 30 | 31 to 40 | 41 to 44 |
|---|---|---|---|---|---|
| Thousands of answers a second, by minute | 180 to 200 | 160 to 199 | 147 to 197 | 32 to 173 | 15 to 72 |
| The mean wait of each minute's median second, in ms | 11 to 19 | 12 to 91 | 14 to 59 | 46 to 233 | 94 and more |
| The most memory of a replica, in GiB | 4.7 | 5.1 | 5.9 | 6.5 | 6.8 |
| The fullest disk, in GiB of 24 | 5.8 | 6.1 | 12.5 | 21.8 | Full |

For 17 minutes it was level, and lost answers mainly in the minutes in which four replicas were killed. Then it went downhill:

1. The waits rose from minute 18, before the state grew. We did not find why. The hosts withheld 9 to 17% of the replicas' processors over the whole time, and we have no figure by minute.
2. Restarted replicas took 2 to 64 s to become ready, and one 260 s. Replica 3 was not ready again from minute 24 on, so the next fault always found one replica down.
3. From minute 31 the benchmark's archiving fell behind. It reads an event's orders back first, and an overloaded group presumably shed those reads. The group ended with 505 events in place of 120, and 12 GB of state in place of 4.
4. Wiped replicas did not finish a snapshot of that size in the five minutes before the next kill, which makes them begin again.
5. Replica 1 was then needed for the majority while it fetched a snapshot. Its log grew to 15 GB beside 7.5 of state, its disk filled, and it stopped each time that it was started. The schedule had wiped two others, so the group was down.

What to mend first, for the next attempt: a restarted replica's slow apply (above), a snapshot that survives a restart, and a replica that puts its old state away when only that makes room.
The schedule should also wait with a wipe until the last wiped replica is back, as an operator would.
