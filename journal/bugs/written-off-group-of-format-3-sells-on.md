# A written-off group of format 3 sold on

An outside tester (a model) found it.

**How it showed.** A group that began in format 3 was written off while it ran and could not reach group 0. It went on selling to hosts with an older cluster file, and could move an event to a group that was added later. No backup had those sales.

**Cause.** Such a group never waited for group 0, and kept no record of having been heard. So it could not tell itself from a healthy group that is cut off, which must go on selling.

**Fix.** It now keeps that record. Once group 0 has noted it, which rules out a write-off, the group logs a receipt: a step to itself that carries its own number with no addresses. Earlier releases store that alike and make no use of it, so it needs no switch.
Without a receipt, a replica applies each entry as before, but tells the caller to wait, as a waiting group does. It also begins no move, and accepts none. An operator can still export and archive the events.
Any upgraded replica asks for the receipt, since its leader may be older. `restore` writes one.

| Rejected | Why |
|---|---|
| The group asks the other groups too | It may be cut off from them as well |
| Ask group 0 at every start, and keep the answer in memory | Every restart would need group 0 |
| Keep the answer in a local file | A rebuilt replica would need group 0 |
| Refuse the write in the log | Replicas of 0.3.0 would apply it, and differ |
| Take group 0's addresses in the group's state for a receipt | A move from group 0 puts them there too, and the group can still be written off |
| Each group that is added later gets the bans | The event sells on in the written-off group instead |

**Cost.** A group of format 3 needs group 0 once after its upgrade. If every replica is upgraded while group 0 is out of reach, it confirms nothing until group 0 answers or `upgrade finish` has run.

**Two slips in that fix.** An outside tester (a model) found them, with the scripts `estate-2` and `estate-5`. Only a leader reported the wait, so `status` let a rolling upgrade go on until nothing sold. Now each replica does, at once.
And new events were placed in such a group, since it shows as open. A client now asks each group where an event of its own would be, and avoids one that tells it to wait. The group cannot show as `waiting`, which the tools take for proof that it never sold.

**What no fix reaches.** The written-off group may still run 0.3.0 or earlier, cut off with a web host of its own age. No program of this release then sees the sale.
A newer web host could only ask group 0 before each sale, and then no group would sell while group 0 is down. [late4-3](late4-3-written-off-group-sells-outside-every-backup.md) has the argument.

**Tests.** `scenarios.unheard.*`, and `Enrolment.AGroupOfFormat3AppliesAsBeforeButAnswersOnlyWithItsReceipt`. `nor_does_one_sell_that_the_previous_release_still_runs` is expected to fail.
