# The tail of `bought.toml`, and of a wiped follower

**The problem.** At 200,000 a second, `bought.toml` had a p99 of 22 to 35 ms where 620845a had 15 to 22. At 400,000, the second of a follower's wipe had 131 to 344 ms.
All runs here are of 8 or 10 s, on idle 32-core virtual machines with one disk. That disk got slower from round to round, so compare only within a column.

## The evidence

A scratch build logged each sync, checkpoint, deletion, and slow turn or batch. Drawn in steps of 100 ms, they showed two bad seconds in every run.

- **The third.** All five replicas wrote a checkpoint at once, and syncs took 8 to 20 ms. Each replica has its own thresholds, but the least gap of 3 s was the same for all, and at this rate it was the gap that decided. 620845a does the same.
- **The first**, which was the regression. Two or three of the generator's threads slept for 20 to 39 ms at their first request, neither running nor waiting for a core.
  Linux doubles a process's table of descriptors as it fills, and waits for an RCU grace period if the process has threads. Ten lines of Python showed sleeps of 20 and 35 ms at descriptors 256 and 512, and none once the table had been grown beforehand.
  The call that slept was not traced, but growing the table first removed the sleep's mark on the figures. Gateways and replicas open descriptors under load too, so every command now does that as it starts.

## What each change gained

The p99 in ms, by round. The three parts are from three machines.

| Build | p99 | The first second's |
|---|---|---|
| 620845a | 15, 21, 29 | 17, 15, 19 |
| Before | 20, 23, 33 | 30, 32, 37 |
| Deleting no payload files | 20, 29, 37 | 55, 33, 37 |
| Keeping no recent orders in memory | 25, 22, 33 | 43, 39, 35 |
| No pace | 22, 27, 32 | 29, 35, 57 |
| | | |
| 620845a | 15, 21, 27 | 14, 18, 17 |
| A least gap of its own for each replica, from 3.4 s down to 2.55 | 19, 19, 29 | 29, 55, 41 |
| And a checkpoint may take a second, not a third | 11, 17, 17 | 39, 37, 35 |
| | | |
| 620845a | 15, 23, 21, 28, 28 | 14, 18, 15, 15, 23 |
| Both, and the table grown first (2b00a65) | **14, 13, 21, 18, 25** | 16, 14, 17, 15, 18 |

The first run with the gaps alone shed 0.3% of its calls, while batches took up to 19 ms to apply. It was that machine's first run, and the cause was not traced.
`onsale` had 25 and 17 ms against 28 and 26. Its first second is still its worst, at 27 to 49 ms, as is 620845a's. `rush` and `one-show` were not run again.

With payloads of 8,000 bytes (`scripts/bench-group disks-overloaded`), the group answered 46,000 and 50,000 a second with no election, and its longest silences were 30 and 79 ms.
Before these changes it was 137 ms. All three runs were void, because the generator fell behind.

## The wiped follower

The benchmark deleted the victim's files at once, from the disk that the four others were syncing to. A lost disk costs other machines nothing, so it now renames the folder and empties it slowly. The replica loses as much, and as suddenly.

| With the usual second at 15 to 30 ms | The worst second after the wipe |
|---|---|
| Emptied at 400 MiB/s | 37, 111 |
| At 100 MiB/s, which was kept, and with the gaps above | 63, 37, 45 |
| And the new log laid out at 300 MB/s | 53, 82, 37 |

The aim is under twice the usual, and these runs are at two to three times. Most of the slowest requests' wait is still in the log and the mark, while the replica writes its new log and its snapshot to that same disk.
So this is a fairer test and no faster product, and only separate disks can say whether the aim is met.

## Wrong guesses

- **That deleting archived events' files made `bought`'s tail.** In a run of 8 s, nearly all of them go after the load has ended.
- **That the pace did not matter.** Turning it off changes nothing, since five checkpoints in a third of a second already fill the disk. A slower one helps, and the first second hid that.
