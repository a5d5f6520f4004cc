# An hour of selling under faults

**The aim.** One group sells for an hour with random keys, a fault every minute and every answer checked. Memory levels off, and the last ten minutes' p99 is within a fifth of the first ten's.

**It was met at 150,000 a second on separate machines,** as [the last section](#the-hour) says, with its limits. The runs before it follow in order.

The first two runs were `scripts/bench-hour --rate 60000`, with five replicas and the benchmark on six cores of a 32-core virtual machine. **Compilers and tests shared those cores and the disk**, at a load of 24 to 128.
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

## Why a restarted replica applied slowly

These runs were on six cores of a crowded 32-core virtual machine, once each unless several figures are given.

Three replicas took 150,000 random keys a second, of which 2% were retries up to 30 s old, and one replica was killed for 2 s. It was ready 8.1 s after its start. **Without the retries it was ready after 1.3 s.** So the reads were the cause.

The read-ahead should have hidden them. To see why it did not, one replica replayed the same 746,000 requests again and again, with 1% retries and its state out of the page cache.

| | The apply thread's reads | The readers' processor time, s | The replay, s |
|---|---|---|---|
| Before | 4,900 to 5,900 | 0.1 to 4.6 | 2.6 to 5.4 |
| A reader is woken only if the index knows the key | 5,800 to 5,900 | 0.2 | 2.9, 3.2 |
| It also begins at a tenth of the time in reads, and goes on for 2 s | 4,400 to 5,800 | 1.3 to 2.6 | 3.3 to 4.3 |
| **Keys of the open period do not count as known** | 280 to 390 | 0.7 to 0.9 | 2.5, 2.7, 2.7 |
| The floor: the state is in the page cache | 5,900 | 0 | 1.9 to 2.2 |

**The read-ahead had never got ahead.** It began at the last entry that was reported as applied, and queued at most 4,096 look-ups. That is about what the apply thread already has in hand, so the readers looked up keys that it had just dealt with.
The first mend, which the section above proposed, changed nothing, since the index knows a key from the moment that it is applied. Counting the reads of each thread showed that.

This disk reads in 0.1 ms, so the gain is small here. With 0.5 ms added to each read of a page, the three replicas' restart took 15.7 s before and 9.5 s after. The price is 0.8 µs a request on the replica's own thread, while it reads ahead.

Reading the newest bundles back at each start was not built. It would read up to 512 MiB beside the log's syncs, also where nobody retries.

An hour archives some 3,000 events, which might have explained the rise from minute 18. One replica sold events of 2,000 seats for 330 s, which by its orders archived about 1,800. Its threads' processor time stayed level.

## Why a disk filled

A hollow replica's log may grow by every byte of a snapshot that it fetches. A start discards the staged files and keeps the log, so each failed attempt added a snapshot's size to it. Staged files that a later round no longer listed also stayed until the install.

| Option | Verdict |
|---|---|
| Stop the log where the rest of the snapshot would not fit the free space | Kept. A group that needs the replica then waits for the snapshot, which is better than losing the replica. With room to spare nothing changes |
| Cap the log at one snapshot's size | It would stop such a group on a disk that has room |
| Drop the files that a round no longer lists | Kept |
| Delete the old state, or the log before the last foothold | Not built, and known issue 110. A start, `recover` and a replica whose state is damaged all read those files, and there was no time to test each against their absence |
| Keep the staged files across a restart | Not built, and known issue 109. It needs the same source again, a check of every byte after a power cut, and a rule for payloads that are erased meanwhile |

After a start the snapshot's size is unknown until a peer lists it, so a log that is past its budget waits for that.
The first form of the simulator's test passed without the mend too: with small payloads the bound on memory stopped the log first.

The benchmark's archiving was left as it is. Each share has 16 pages of 64 KiB under way, so three shares keep up with 200,000 a second only while a read takes under 0.3 s. The next run has six shares.

## The third attempt: the question and the bounds

Written before the run. Does one group of five, on machines of 8 cores and 24 GB of free disk, sell for an hour to 40 million buyers at 200,000 random keys a second, with 120 events and the faults above?
That is the rate and size of the attempt that failed, and the most that we expect these machines to bear: a restarted replica must apply well over the rate to catch up, and a disk must hold two states and a log.
A short trial comes first, and lowers the rate to 150,000 if a restart takes over 20 s. A replica is wiped only if the other four are ready, and is otherwise just killed.

- The check passes.
- No replica's resident memory passes 7 GiB. It has levelled off if the peak of replica 4, which is never restarted, is at most 5% higher in the last ten minutes than in minutes 31 to 40.
- The median second's p99 in the last ten minutes is at most 1.2 times that of the first ten, as in `scripts/bench-hour`. The p99 over all calls is given too, though it mostly measures the faults.

### The trial, and what it changed

Other runs had just found larger virtual machines more disturbed, so the replicas got 6 cores and the three load machines 7.
In 170 s at 200,000 a second, four replicas were killed at once. Three were ready 1.4 to 1.6 s after their start, where the first attempt's took 5 to 38 s, at a higher rate and with a larger state. The fourth took 13.7 s, on a host that withheld half of its processor time.
The hosts withheld 1 to 56% of a machine's time, and 8.4% of the calls were shed, also between the faults. Replacing the three worst machines only moved the disturbance to another.
**So the hour runs at 150,000 a second,** although no restart took 20 s. The bounds stay. The build is bf487e24.

## The hour

**The check passed:** 540 million answers, 26 million orders read back, 2,490 events and five replicas compared. It took 91 s, and 4.9 GiB on the fullest load machine. The machines' clocks were known to 25 ms, so it misses smaller faults of real-time order.
All 60 faults struck, no replica exited by itself, and the generator kept up. One wipe of the twelve became a kill, because another replica was catching up for half a second just then. The last wiped replica was always back in time.

| Minutes | 1-10 | 11-20 | 21-30 | 31-40 | 41-50 | 51-60 |
|---|---|---|---|---|---|---|
| Thousands of answers a second, of 150 | 148.1 | 146.7 | 148.9 | 149.7 | 149.9 | 149.8 |
| Calls shed or unanswered, % | 1.3 | 2.2 | 0.7 | 0.2 | 0.1 | 0.1 |
| The median second's p50 (ms) | 27 | 35 | 19 | 13 | 11 | 12 |
| The median second's p99 (ms) | 74 | 102 | 55 | 33 | 24 | 30 |
| The most memory of any replica (MiB) | 4,632 | 4,654 | 4,732 | 4,526 | 4,370 | 4,570 |
| That of replica 4, which never restarted | 3,958 | 4,194 | 4,226 | 4,226 | 4,226 | 4,226 |
| The fullest disk (GiB of 24) | 5.7 | 5.7 | 5.5 | 6.1 | 5.8 | 5.7 |
| The most events at once, for 120 on sale | 133 | 138 | 132 | 129 | 130 | 130 |
| The replicas' processor time that the hosts withheld, % | 21 | 23 | 18 | 11 | 4 | 7 |

- **Memory** peaked at 4.6 GiB, against the bound of 7. Replica 4's peak did not move after minute 30.
- **The p99** of the last ten minutes was 0.40 times that of the first ten, against at most 1.2. But it fell because the hosts grew quieter, and that could hide a rise. Minutes with like disturbance show none: 26 to 43 ms in minutes 36 to 39, and 23 to 44 in the last ten.
- Over all calls the p50 was 16 ms and the p99 4.3 s. Of 540 million, 0.76% were shed or unanswered, and 66% of those in the twelve minutes in which four replicas were killed. The longest silence was 3.8 s, where such a kill lasts 2.
- **A killed replica was ready** after 2.8 s in the median of 84 starts, and from 1.4 to 19 s. A wiped one took 26 s in the median of 11, and from 15 to 57 s.

### What it does not show

- The mends were not the only change since the attempt that failed. The rate was a quarter lower, and each replica had one more core.
- 150,000 is not the highest rate that fits the disk, since archiving keeps the state the same size at any rate. The disturbed hosts set it. The 40 million buyers are those that requests are drawn from.
- No replica was ever hollow, so the log's new stop was not reached. Only the simulator tests it.
- Three restarts took 15 to 19 s, and one rebuild 57 s. We did not trace them, nor the earlier attempt's rise from minute 18, which did not come again.

### By minute

A shed or unanswered call counts as infinitely late. Memory and disk are the most of any replica.

| Minute | Fault | Ready after, s | Calls failed, % | The median second's p99, ms | The minute's p99, ms | Memory, GiB | Disk, GiB | Withheld, % |
|---|---|---|---|---|---|---|---|---|
| 1 | Leader killed | 2.8 | 0.2 | 76 | 147 | 3.4 | 1.8 | 25 |
| 2 | Wipe | 26.3 | 0.0 | 58 | 82 | 3.9 | 2.6 | 23 |
| 3 | Leader paused | | 0.0 | 86 | 246 | 4.5 | 3.3 | 20 |
| 4 | Four killed | 1.8, 2.0, 4.3, 6.0 | 6.8 | 63 | ∞ | 4.5 | 4.4 | 19 |
| 5 | Two killed | 5.5, 5.7 | 0.5 | 59 | 98 | 4.0 | 5.4 | 17 |
| 6 | Leader killed | 4.0 | 0.2 | 63 | 86 | 4.2 | 5.7 | 16 |
| 7 | Kill, for a wipe | 4.4 | 0.1 | 53 | 98 | 4.3 | 5.4 | 16 |
| 8 | Leader paused | | 1.8 | 74 | ∞ | 4.4 | 5.6 | 22 |
| 9 | Four killed | 1.8, 2.0, 2.2, 8.9 | 3.1 | 111 | ∞ | 4.4 | 5.2 | 26 |
| 10 | Two killed | 2.4, 7.0 | 0.3 | 86 | 197 | 4.2 | 5.1 | 24 |
| 11 | Leader killed | 4.3 | 0.3 | 74 | 119 | 4.2 | 5.4 | 21 |
| 12 | Wipe | 34.3 | 0.8 | 106 | 180 | 4.4 | 5.6 | 22 |
| 13 | Leader paused | | 0.0 | 74 | 295 | 4.5 | 5.7 | 24 |
| 14 | Four killed | 2.2, 2.4, 3.5, 7.4 | 7.0 | 180 | ∞ | 4.5 | 4.6 | 23 |
| 15 | Two killed | 4.3, 6.4 | 6.1 | 113 | ∞ | 4.2 | 5.5 | 25 |
| 16 | Leader killed | 4.9 | 1.0 | 102 | ∞ | 4.2 | 5.6 | 29 |
| 17 | Wipe | 29.9 | 1.5 | 133 | ∞ | 4.4 | 5.5 | 24 |
| 18 | Leader paused | | 0.3 | 100 | 410 | 4.5 | 5.6 | 25 |
| 19 | Four killed | 1.8, 1.8, 2.9, 6.8 | 4.6 | 127 | ∞ | 4.5 | 5.6 | 19 |
| 20 | Two killed | 4.0, 19.1 | 0.0 | 74 | 90 | 4.1 | 5.7 | 19 |
| 21 | Leader killed | 6.3 | 0.0 | 49 | 63 | 4.2 | 5.0 | 18 |
| 22 | Wipe | 29.6 | 0.0 | 46 | 70 | 4.3 | 4.7 | 15 |
| 23 | Leader paused | | 0.0 | 59 | 98 | 4.3 | 4.2 | 17 |
| 24 | Four killed | 2.2, 2.2, 3.1, 3.1 | 2.8 | 62 | ∞ | 4.4 | 5.3 | 18 |
| 25 | Two killed | 3.4, 3.7 | 1.3 | 80 | ∞ | 4.5 | 5.5 | 19 |
| 26 | Leader killed | 2.8 | 0.0 | 68 | 86 | 4.5 | 4.8 | 20 |
| 27 | Wipe | 22.2 | 0.4 | 98 | 147 | 4.6 | 5.2 | 20 |
| 28 | Leader paused | | 0.0 | 50 | 115 | 4.6 | 5.4 | 14 |
| 29 | Four killed | 2.2, 2.6, 2.7, 3.9 | 2.1 | 39 | ∞ | 4.6 | 4.6 | 14 |
| 30 | Two killed | 3.6, 5.1 | 0.6 | 47 | 131 | 4.2 | 5.0 | 21 |
| 31 | Leader paused | | 0.0 | 41 | 279 | 4.3 | 5.2 | 18 |
| 32 | Wipe | 20.2 | 0.0 | 39 | 45 | 4.4 | 4.5 | 16 |
| 33 | Leader paused | | 0.0 | 39 | 262 | 4.4 | 5.1 | 18 |
| 34 | Four killed | 1.8, 1.9, 2.4, 2.8 | 0.9 | 32 | 4,981 | 4.4 | 5.2 | 14 |
| 35 | Two killed | 2.6, 15.5 | 0.0 | 32 | 43 | 4.1 | 5.1 | 13 |
| 36 | Leader killed | 2.8 | 0.0 | 26 | 29 | 4.1 | 5.3 | 7 |
| 37 | Wipe | 32.5 | 0.0 | 36 | 74 | 4.4 | 6.1 | 8 |
| 38 | Leader paused | | 0.0 | 29 | 426 | 4.4 | 4.4 | 7 |
| 39 | Four killed | 1.8, 1.8, 1.8, 2.2 | 1.1 | 43 | ∞ | 4.4 | 4.8 | 5 |
| 40 | Two killed | 4.4, 4.6 | 0.0 | 29 | 32 | 4.1 | 5.0 | 3 |
| 41 | Leader killed | 2.6 | 0.0 | 35 | 51 | 4.1 | 4.9 | 4 |
| 42 | Wipe | 15.3 | 0.0 | 26 | 37 | 4.2 | 5.0 | 5 |
| 43 | Leader paused | | 0.0 | 22 | 43 | 4.2 | 5.2 | 6 |
| 44 | Four killed | 1.4, 2.2, 2.4, 3.0 | 0.1 | 26 | 3,932 | 4.2 | 5.8 | 4 |
| 45 | Two killed | 2.2, 4.3 | 0.0 | 19 | 31 | 4.1 | 5.5 | 3 |
| 46 | Leader killed | 6.5 | 0.0 | 25 | 29 | 4.2 | 4.8 | 3 |
| 47 | Wipe | 18.6 | 0.0 | 23 | 28 | 4.2 | 4.4 | 3 |
| 48 | Leader paused | | 0.0 | 19 | 29 | 4.2 | 5.3 | 3 |
| 49 | Four killed | 2.0, 2.0, 2.4, 2.4 | 0.7 | 26 | 4,719 | 4.3 | 5.0 | 3 |
| 50 | Two killed | 3.0, 6.8 | 0.0 | 26 | 33 | 4.2 | 4.2 | 3 |
| 51 | Leader killed | 2.0 | 0.0 | 24 | 39 | 4.3 | 5.7 | 4 |
| 52 | Wipe | 18.0 | 0.0 | 30 | 43 | 4.3 | 5.2 | 5 |
| 53 | Leader paused | | 0.0 | 39 | 63 | 4.3 | 5.5 | 11 |
| 54 | Four killed | 2.0, 2.2, 2.9, 16.4 | 1.1 | 44 | ∞ | 4.3 | 4.9 | 10 |
| 55 | Two killed | 2.8, 7.8 | 0.0 | 31 | 41 | 4.1 | 5.0 | 9 |
| 56 | Leader killed | 4.1 | 0.0 | 30 | 43 | 4.2 | 5.3 | 6 |
| 57 | Wipe | 57.3 | 0.0 | 26 | 39 | 4.4 | 5.2 | 3 |
| 58 | Leader paused | | 0.0 | 27 | 45 | 4.5 | 5.1 | 7 |
| 59 | Four killed | 2.0, 2.0, 2.0, 4.9 | 0.1 | 23 | 3,932 | 4.5 | 4.8 | 4 |
| 60 | Two killed | 3.2, 3.5 | 0.0 | 24 | 37 | 4.2 | 5.1 | 6 |
