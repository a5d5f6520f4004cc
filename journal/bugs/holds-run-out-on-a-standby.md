# Holds ran out on a standby, where nobody may pay

An outside tester (a model) found it in 0.3.0. Its script was `record-1-holds-run-out-on-a-standby-that-may-take-no-write`.

**How it showed.** A standby ran for 20 s with no write, as the manual demands. Its first write, the purchase of a hold of 15 s, got `expired`.

**Cause.** Only the gap before the standby's first entry was given back. After that it logged the time every second, as any group with live holds does.

**Fix.** From format 5 a spare expires nothing, and logs no entries just for the time. It stores since when its holds have stood still, and returns that time at its first entry and at its first write. A backup of a spare carries the debt on.

Returning the time at every entry would keep `expires_at` true in each read. But it adds a change to each event's feed for each read, and a standby may be watched for weeks. Adding the wait in reads alone would count it twice for a caller that also follows the feed. So a spare may show a live hold whose deadline has passed. The other cost is that a restored cluster keeps abandoned holds until [somebody writes to it](restored-group-waits-for-its-own-write.md).

A spare of format 3 or 4 must apply entries as 0.3.0 does. But it too now logs no entry just for the time, so every gap of over 5 s between its calls is returned. One that is read more often still ages its holds until its switch.

**Test.** `service.Standby.AgesNoHoldUntilItsFirstWrite` and `PassesItsHoldsTimeOnToItsOwnBackup`, and `scenarios.standby.an_idle_standby_of_format_4_ages_no_hold`.
