# Failover on slow disks

**Problem.** The independent check met silences of 3.71 and 3.01 s with every sync 150 to 350 ms
slower on all five, and a new leader that kept starting "the disk is stuck" hand-overs. A durable
write is two syncs, log then mark. The chain was the candidate's vote, the voters' votes, the new
entries, and often all of a request again.

## Steps, in the simulator

100 seeds each, 200 calls/s, three copies. Times run from the leader's kill to the last answer to
the three calls made at that moment: median, maximum, and seeds over 3 s.

| | Syncs of 150 to 350 ms | All syncs 350 ms | Won at, median | Seeds with a needless hand-over |
|---|---|---|---|---|
| Before | 1,995, 3,615 ms, 8 | 3,944, 4,450 ms, 92 | 1,450 and 1,832 ms | 30 and 6 |
| Ask for votes sooner; judge the disk by the commit time | 1,843, 3,193 ms, 4 | 3,696, 4,192 ms, 94 | 1,275 and 1,581 ms | 0 |
| Also a spare before the commit (16f4191) | 1,842, 2,302 ms, 0 | 2,628, 2,792 ms, 0 | 1,283 and 1,582 ms | 0 |

**My wrong guess was the election.** It gave back under one sync. The misses were bodies that named
the dead leader as one of three keepers. A spare was asked only after apply, its two or three syncs
outlasted the reply's 500 ms, and the client sent the requests through the log again.

**A candidate does not ask at once.** Its log may end in unsynced entries. It could win votes with
them, lose them and its new term in a power cut, stand in the same term again, and count the late
votes. So it asks once its entries are synced, which on busy disks costs about one sync. Asking at
once needs a nonce in the vote, which is a wire change, or a term skipped after each start, which
leaves a restarted replica's first election as slow as before. Neither was built then. A vote [now names its candidate's run](late-votes.md).

## Real processes

`faults.Disks.TheLeaderIsKilledWhileEverySyncIsSlow`, 300 ms a sync, on a shared 32-core machine.

| Code | Failovers | Kill to the last of five answers |
|---|---|---|
| Before (0a74df2) | 12 | 3,520 to 3,991 ms |
| 16f4191 | 30 | 2,311 to 2,619 ms in 25, and about 3,220 ms in 5 |
| A reply waits 1 s if the replier has the extra (177ba30) | 57 | 2,311 to 2,662 ms |

The 3,220 ms fit a write that crosses a segment's end, which takes one more sync and made a reply
expire. That was inferred, not traced, and the simulator does not model it. It is why the manual
promises 300 ms and not 350. The independent check's own script passed at 192abd8, in one run: the
longest silence was 2.44 s, and no leader took its disk for stuck.

## Long runs

| Commit | Seeds | Failures |
|---|---|---|
| Before 892efa3 | 300,001 to 330,000 | 311381: a storm of repairs for about 1,500 extras lost in a power cut. Fixed in 892efa3 |
| 192abd8 | The same | 327694: a leader with a hung disk kept choosing an heir that could not hear it. Fixed in 8d574ba |
| 8d574ba | The same, 27,300,843 calls | None |
| 8d574ba | 400,001 to 405,000 with `--slow-syncs 150` | 400683. Fixed in e1f07a7: see [overload](overload.md) |

No seed broke a safety check. In 400683 the group answers throughout, but it is working off the
abandoned bodies of a 3 s outage with a reply bound of 2 and a 512 KiB pool, and one client's new
call waits over 3 s after healing.
