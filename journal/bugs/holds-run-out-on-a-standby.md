# Holds ran out on a standby, where nobody may pay

An outside tester (a model) found it in 0.3.0. Its script was `record-1-holds-run-out-on-a-standby-that-may-take-no-write`.

**How it showed.** A standby ran for 20 s with no write, as the manual demands. Its first write, the purchase of a hold of 15 s, got `expired`.

**Cause.** Only the gap before the standby's first entry was given back. After that it logged the time every second, as any group with live holds does.

**Fix.** From format 5 a spare expires nothing, and logs no entries just for the time. It stores since when its holds have stood still, and returns that time at its first entry and at its first write. A backup of a spare carries the debt on.

Returning the time at every entry would keep `expires_at` true in each read. But it adds a change to each event's feed for each read, and a standby may be watched for weeks. Adding the wait in reads alone would count it twice for a caller that also follows the feed. So a spare may show a live hold whose deadline has passed. The other cost is that a restored cluster keeps abandoned holds until [somebody writes to it](restored-group-waits-for-its-own-write.md).

A spare of format 3 or 4 must apply entries as 0.3.0 does. But the leader decides which entries are `stepped`, and that flag means the same in every format. So while such a spare has live holds, its leader flags each entry that has a later time.
A first version only logged no entries for the time, which helped a standby that was read less often than every 5 s.

Each flag adds a change to the feeds. With one for each read, a caller that reads the feed until a page is empty would never end. So an entry that has only reads keeps the last entry's time for up to 0.9 s. A write always gets the true time.
A first version counted that lag as a doubt about the time, which format 4 lacks, so a follower of 0.3.0 aborted. `scenarios.previous_release.a_spare_that_it_restored_gives_out_no_lost_cursor` showed it.
Flagging only gaps of some length was rejected, since a busy reader would still age the holds.

A leader learns that its group is a spare from its first applied entry. So a restart of all replicas within 5 s counts as time, as it does in any group.

**Test.** `service.Standby.AgesNoHoldUntilItsFirstWrite` and `PassesItsHoldsTimeOnToItsOwnBackup`, and in `scenarios.standby`: `an_idle_standby_of_format_4_ages_no_hold` and `a_standby_of_format_*_that_is_read_all_the_time_ages_no_hold`.
