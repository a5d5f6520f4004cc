# Holds never end early

**Problem.** [Telling a step of the clocks from an outage](log-time.md) took monotonic clocks in every status, a look at the clocks kept in `/dev/shm`, and about 320 lines.
Outside testers (models) broke it in round after round. Six misses stood in the README, three of which ended holds early, and [a seventh](bugs/last-look-across-time-namespaces.md) was found next.
No patch could end that: once every machine has rebooted, nothing can tell an hour's outage from an hour's step.

| Option | Verdict |
|---|---|
| Patch the looks again, with the boot ID and the time namespace's offset | No. It mends the seventh miss and none of the six |
| Apply treats any gap of over 5 s as no time, from format 4 | No. A new leader of a group that has not switched would need a second mechanism |
| The leader marks every entry that follows such a gap `stepped`, and logs the time while holds are live | **Chosen.** That flag already has this effect in format 3, so old replicas follow it, and the rule has no code for older releases |

The price is that holds outlive an outage, in which nobody could pay, and that a group with a live hold and no requests syncs an entry every 900 ms.
The 5 s stay above the 3 s of a failover, and above what honest clocks differ by.

## When the leader logs the time

| Option | Verdict |
|---|---|
| Always | No. An idle group would never sleep |
| While the inventory has an alarm set | No. An alarm outlives its hold's purchase by the whole hold time. The inventory now drops such alarms when it is asked |
| Once the last entry has committed | No. Where commits take over 5 s, no hold would ever end |
| Whatever has committed | No. A leader whose followers' disks hang stays in touch with them, and would fill the outage with entries |
| While a request could be ordered, unless an entry has waited 5 s for its commit | **Chosen** |

So hung disks cost a hold up to 6 s. Requests that the leader still orders meanwhile bring time with them, but a purchase among them is judged by its own entry's time. That [ended holds early, and was replaced](bugs/hung-disks-age-holds.md).

## What a gap costs

Moving the holds touched each of them. A hold now keeps its deadline less the sum of its event's shifts, and only events with live holds are visited.
One gap with 4,000,000 live holds, three times each on a busy machine:

| Events | Each hold moved | One sum for each event |
|---|---|---|
| 16 | 14 to 17 ms | Under 0.02 ms |
| 4,000 | 39 to 40 ms | 1.9 to 3.5 ms |

The first version compared those differences as signed numbers. Format 2 could give a hold a deadline past 2^63, which then stood first and kept all others from expiring. An existing test caught that.

## Moves and restores

From format 4, an event that wakes moves its holds by the time since its freeze, at the target or at the source. That also takes out the difference between two groups' clocks, which could cost a hold 5 s.

A restored group's first entry follows a gap, so the backup's holds live again. Reading that path showed a trap: the gap wrote `returned` to the feed before the numbers had leapt, under a cursor
that the lost history had given out. The first fix leapt before the gap, from format 4. That was too narrow: a backup is restored in its own format, and a test on real processes got the lost cursor again.
So `restore` itself now leaps each event that has live holds. A cluster that 620845a restored needed [a fix of its own](bugs/older-spare-takes-a-lost-cursor.md).

## The checker

The review's argument missed that the checker needs each shift to the millisecond, and that answers show neither the entries that only tell the time nor the freezes.

| Option | Verdict |
|---|---|
| Allow each deadline a range | No. One doubtful expiry makes every later best-available answer doubtful |
| Read the shifts from the feeds | No. That is a change for each write, and a hot event keeps only the last 4,000,000 |
| Take them from the list of arrivals | No. It has neither gaps nor moves that were undone |
| Each group lists its standstills | **Chosen.** The checker also reports a hold that was live before a gap which the list lacks. The benchmark reads the lists as it runs, since a group may retire |

The simulator does not use those lists or the flag. It takes gaps from the entries' times, and freezes from which group sells. The planted bugs `gap_unmarked` and `freeze_ages_holds` show that it catches an early end.

The new seeds with `--clocks` failed in three ways, none of them in the product.

| Seeds | Cause | Change |
|---|---|---|
| 815, 1545 | A replacement machine lacked the earlier steps, so it was a further wrong clock, and a bare majority rightly ordered nothing | It takes its predecessor's steps |
| 91, 178, 384, 403 with `--moves` | A step ended a backup's leases. The real command then fails, but the simulator's did not ask | It asks as the command does. Only after a step does a lapse excuse it |
| 118, 1116, 1409 with `--moves` | A gap came while a moved event's time was ahead of its group's, so a hold gained more than its age. The model cut `for_ms` to the cap, which the manual does not | The model has the manual's formula |

## Details that the manual leaves out

As they stood at 66795804.

- *Hold IDs and expiry.* A hold keeps its remaining time across a move, a step back of log time, and any gap of over 5 s in the log, such as
  an outage, a restore or a jump of the clocks. So it does if nothing commits for over 5 s, as when a majority's disks hang, but for the 1
  to 2 s that the leader takes to notice, or up to 5 s where commits were slow already or the leader changes. Each further leader that can
  commit nothing may add 0.8 s. A group in which no running replica has a state logs no time either. Shorter gaps count as time, unless
  restarts have made the group forget its last commit. So does time in which the group commits but your shop cannot reach it. Holds stand
  still on a standby. If the clocks go back by under 5 s, log time waits for them.
- *Ordering.* While holds are live, it logs an entry at least every second, and every 20 ms while a waiting list makes offers. So a gap of
  over 5 s means an outage or a jump of the clocks, and it flags the next entry as `stepped`, which ages no hold. Before a jump either way
  it logs the time that has passed since its last entry, by its monotonic clock, if that is at most a second. It orders nothing once entries
  have waited for a commit for 0.8 s and twice the last commit's time. If that wait reaches 4.1 s, and 5 s have passed since the last
  commit, it flags the next entry too. Until its own first commit, a new leader counts those 5 s from the last entry that it knows to be
  committed. When they are over, it stops ordering and flags the next entry. If they were over before its election, it flags its first
  entry, and then orders for 0.8 s. It also flags that entry if it saw such a wait as a follower, and no entry with another time has come
  since.
- *Standby clusters.* Before format 5, reads move the deadlines on instead. That adds up to one change a second to the feed of each event
  with live holds, and a read's time may be a second old.
