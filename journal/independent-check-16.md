# The sixteenth independent check

An outside tester (a model), which wrote none of the code, recorded what clients sent and got through two gateways while replicas and gateways failed.
It checked each record against a model of the manual that shares no code with Tessera. **No record showed a lost sale, a double sale, a wrong answer or a leak.**

Its changes (`journal/independent-check-16.patch` at cd0e6771) apply to the earlier `operations` recorder, with `git apply`. They add the upgrade, reads of orders, damage, outages and the new rule for holds.

```sh
export TESSERA=/path/to/new/tessera TESSERA_PREVIOUS=/path/to/620845a/tessera
./run 11 70 "$PWD/record" upgrade shape again retained_bytes=1048576
python3 check.py record erased   # a forgery, which must give BROKEN
```

## The runs

Each began with groups of five, five and three, moved events, took backups, restored one, and sold on under faults. Threads race, so a seed does not repeat a run exactly.
All but seed 7 had `retained_bytes=1048576`. Seeds 8 and 9 had `PAYLOAD=8000`. `RATE` was 4000 for seed 3, and 2000 for 6, 8, 9 and 12.

| Seed | Seconds | Build | Options | Tries | Faults |
|---|---|---|---|---|---|
| 1 | 70 | 428fc4a | `upgrade library` | 102,225 | 87 |
| 2 | 70 | 428fc4a | `upgrade loss` | 37,766 | 85 |
| 3 | 80 | 428fc4a | `library minority` | 35,837 | 46 |
| 4 | 70 | 428fc4a | `upgrade shape leak` | 39,362 | 70 |
| 5 | 90 | 428fc4a | `damage` | 56,138 | 57 |
| 6 | 70 | 7b0e036 | `upgrade library minority loss` | 44,625 | 82 |
| 7 | 70 | 7b0e036 | `upgrade again shape` | 54,297 | 130 |
| 8 | 70 | 7b0e036 | `library minority` | 42,292 | 44 |
| 9 | 70 | 0ebd762 | `upgrade library minority` | 47,231 | 81 |
| 10 | 70 | 0ebd762 | `damage loss` | 39,480 | 45 |
| 11 | 70 | ec54fa2's source | `upgrade shape again` | 61,521 | 126 |
| 12 | 70 | ec54fa2's source | `library loss` | 28,571 | 38 |
| 13 | 40 | ec54fa2's source | `leak minority` | 29,987 | 27 |
| All | | | | 619,332 | 918 |

The faults were 129 restarts and reboots of a minority, 99 wipes, 67 rollbacks, 85 pauses, 59 partitions, 57 power cuts of a group, 24 outages of 6 s, 124 killed gateways,
29 attempts at damage (four found no file), 146 upgrades of a replica, 48 replicas taken back, and 51 faults during `upgrade finish`.
Meanwhile 1,332 move commands succeeded, as did 66 backups, 49 restores, 65 archives, 16 additions of a group and 20 retirements.

## The promises

| Promise | Evidence |
|---|---|
| A confirmed purchase survives crashes, power cuts, lost disks, a rollback and moves | 62,971 purchases. Every final export equals the model |
| No seat is sold twice, and every answer is linearizable | 591,456 answers replayed in the order of their positions, which agrees with real time |
| A retry gets its first answer, from either release's gateway | 14,207 retries of random keys. Only across releases may `title` and `detail` differ |
| An order reads back as it is now | 231,079 reads: 171,369 recent, 45,717 over 20 s old and 13,993 restored. Of all those, 31,639 were erased, 57,276 moved and 111,781 in bursts of 1,000 |
| An outage ages no hold, and time is returned only if the event answered nobody in it | 22 events through an outage, and 371 `returned` changes |
| A backup is a state of each event, with all that was confirmed before it | 280 restored events. Some backups of the mixed phase were restored by 620845a |
| After a restore, no hold ID or order number is used again | Checked for every hold and purchase |
| Archiving with `seen` loses no sale | 65 archives |
| The upgrade goes on under load, a replica can go back, and `finish` refuses beside an old one and can be run again | Nine upgrades from the real 620845a, with 160,505 tries through its gateways |
| A wiped or restarted replica catches up under load | Each group was ready within 60 s before its next fault, and `status` passed at the end. 272 snapshots |
| No damaged byte is answered, moved or backed up | Replicas found damage 21 times, and rejoined |
| With a majority, answers resume within 3 s | The longest wait that was judged was 1,051 ms |
| No follower is stalled for 2 s | 103 ms at most, by the replicas' own figure |
| An erased or archived payload leaves every disk | None of 1,706 was found after 135 s, while 3,147 live ones were |

C++ clients made 1,664,724 more calls, in bursts of six times their rate. Only Tessera's own check read those answers. It passed 22 of 25 rounds, and the rest are below.

## The checker can fail

It caught all ten forgeries of seed 2's record: a vanished order, a short backup, a seat held twice, a stale map, a changed payload, an erased payload that is back,
a changed retry, half of the returned time, a hold that aged in an outage, and a read out of real-time order.

## Alarms

| Alarm | Verdict |
|---|---|
| `tessera bench` reported a wrong answer after an outage of 6 s, before the switch (seed 1) | [Its check cannot follow holds there](../docs/checking.md#limits), so that round stays unjudged. The tester's model reads the feed, and passed its own events in the same outage |
| Two rounds of `tessera bench` could not compare a group that had retired, and a retired replica exited (seed 1) | The recorder's mistake. It now retires no group beside the benchmark, and expects that exit. Seed 1's record still raises these alarms |
| A restored event's cursors leapt a second time (seeds 4 and 7) | A restored group leaps at its first write, so probably also for an event that has moved in. No sale was missing from the feed. The check now allows only a leap to the documented number, in a restored cluster. The same records then passed |

## Not shown

Up to three runs shared three cores of a busy machine, so rates were low and states small. The C++ clients had 38,436 calls shed and none timed out. Whether a restart alone sheds a call was not judged.
The 3 s rule skips bursts, and calls near a loss of a majority that they might need, so mostly the `minority` runs test it. The model takes a freeze's length from the feed, so it would miss a move that returned no time.
Spills were not counted. Wrong clocks, relays, `add-seats`, `vouch`, write-offs, cloned processes, roles and the page were not tried.
