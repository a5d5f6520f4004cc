# A leader whose disk alone was slow kept the lead

An outside tester (a model) found it. The [fix for overloaded disks](overloaded-disk-falls-silent.md) caused it, and no release had it. Its script was `disks-2`.

**How it showed.** The leader's disk dropped to 2 MB/s. The other disks took 60 ms a sync, or two of them paused for 150 ms every 5 s. The leader stayed for 19 s or more, and thousands of calls were shed. 0.3.0 handed over in 1 to 2 s.

**Cause.** A leader keeps to its disk's rate unless its followers are quicker. It took a follower for slow for 12 s after any sync of over 50 ms. But a sync's latency says nothing of a disk's rate.

**Fix.** The leader now goes by whether a follower's log has room, which each status already says. A follower that is no quicker runs out of room as soon as the leader lets it run ahead.
It then counts as slow for 2 s, and for eight times as long as it goes on waiting, up to 12 s. So an overload is remembered from one checkpoint to the next, and a hiccup is not.

That alone satisfied the script, but with three replicas and 2,500 purchases a second the leader still stayed. Each small write made a quick follower underrate its own disk, so the leader's next burst left it no room.
A write of under 25 ms can now only raise the estimate.

**Rejected.**

| Option | Why not |
|---|---|
| Comparing the followers' sync times with the leader's | A leader that keeps to its disk syncs in about 100 ms whatever its rate, and so do quick disks with slow syncs |
| Sending each disk's rate in the status | It changes the wire format, and a lightly loaded disk does not know its rate |

**Cost.** A disk that has only had short writes takes a first burst unchecked, up to the bound of 48 MiB. It is synced in parts.

**Second fix.** That still left a slow leader in place during the first 12 s of its checkpoint, and for up to 12 s after its followers were overloaded too. On a slow disk one checkpoint follows another, so it stayed for 15 to 18.5 s in four runs.
A log that is held back passes its entries on in bursts, which take an equal disk tens of milliseconds. So if its backlog has been full for 2 s, and a quorum of followers has synced every write within 12.5 ms, the leader now lets them run ahead. It left after 2.3 to 2.7 s in four runs.
We had feared that a volume with a bucket of tokens would look idle, and pass the lead round an overloaded group. But there every replica is in a checkpoint nearly all the time.
Eight runs of 35 s had no hand-over, on shared disks and on buckets of 0.1 and 1 s, at 40 to 72% of their rate. Nor had eight with a rule that did not ask for the full backlog, at 96 to 400%.
All those runs had [a rule for the backlog](hiccups-pass-for-a-full-disk.md) that was later undone. Without it the leader left after 2.5 to 2.8 s in four runs, and ten runs on five kinds of overloaded disk had no election.

**Still open.** Followers whose syncs take longer than that never look idle, so there the leader stays as before. A slow sync and a slow disk look alike in a status.

**A third attempt.** Each status also told how long the last write took without its sync and the disk's latency, and the leader judged idleness by that. The unit test that asserts the miss could then be turned round.
But in the one run of `hands_over_after_a_slow_spell`, on a machine at a load of 130, the leader still stayed for 5 s. Why was not traced: any status that says a follower's log is full still starts the 2 s again. It is in 53736e20, which the next commit reverts.

**Tests.** `DiskPaces.FollowersWhoseSyncsAreSlowMayStillRunAhead`, `FollowersHiccupsDoNotAddUpToASlowDisk` and `AShortWriteMakesNoDiskLookSlow`, and `slow_disk.a_leader_whose_disk_alone_is_overloaded_hands_over_where_syncs_are_slow`.
The second fix has `TimedDisks.ALeaderWhoseDiskAloneStaysSlowHandsOver` and `DiskPaces.ALeaderLetsIdleFollowersRunAheadDuringItsCheckpoint`.
`hands_over_after_a_slow_spell` now gives its followers slow syncs. It allows 5 s, and is still expected to fail. It depends on timing, so `DiskPaces.ALeaderIsExpectedToFail*` asserts the miss too.
