# `upgrade finish` enrolled a waiting group, which could then never be written off

An outside tester (a model) found it, with the script `upgrade-5`.

**How it showed.** A new group could not reach group 0, and `upgrade finish` ran again. Once that group's machines were off, `group retire` and every backup failed for good.

**Cause.** The command told group 0 that each group which answered had begun. It asked with `ReadGroup`, which shows a waiting group as open.

**Fix.** It asks with `Locate`, and switches a waiting group without vouching for it. We did not let `--accept-loss` write off a group that has begun, since such a group may run on and sell.

A second way into the same trap turned up while reading. In format 3, two groups that had never started each blocked the other's write-off, because every other group had to answer.
Now a silent group that has never begun is passed over. If it has a live event, which may have moved on to the other, the write-off needs `--accept-loss`.

**Groups that 0.3.0 has already enrolled.** No entry of format 4 can write off a group that has begun. From format 5, group 0 does so if it has no live event there and has never been sent the group's addresses, which come with every step, `Enlist` included.
The command also asks the other groups for such events. It takes no `--accept-loss`, because a group that began in format 3 and was switched while cut off looks the same, and would sell on.
The switch needed every group, and the write-off needs the switch. So `upgrade finish` passes over such a group if it is silent, and fails only at its end.
`restore` gives group 0 every group's addresses, since a restored group does not wait. A test that had been there before showed that need.
An operator who tried to move an event from group 0 to the waiting group has given group 0 its addresses. That group must still reach group 0 to retire.

**Test.** `scenarios.write_offs`, and `Enrolment.AnOperatorsNoteIsUndoneOnlyForAGroupThatNeverCameAndHasNoEvent`.
