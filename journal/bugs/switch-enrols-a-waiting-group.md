# `upgrade finish` enrolled a waiting group, which could then never be written off

An outside tester (a model) found it, with the script `upgrade-5`.

**How it showed.** A new group could not reach group 0, and `upgrade finish` ran again. Once that group's machines were off, `group retire` and every backup failed for good.

**Cause.** The command told group 0 that each group which answered had begun. It asked with `ReadGroup`, which shows a waiting group as open.

**Fix.** It asks with `Locate`, and switches a waiting group without vouching for it. We did not let `--accept-loss` write off a group that has begun, since such a group may run on and sell.

A second way into the same trap turned up while reading. In format 3, two groups that had never started each blocked the other's write-off, because every other group had to answer.
Now a silent group that has never begun is passed over. If it has a live event, which may have moved on to the other, the write-off needs `--accept-loss`.

**Groups that 0.3.0 has already enrolled.** No entry of format 4 can write off a group that has begun. From format 5 one can, if the group has just told the command that it waits, and group 0 has never been sent its addresses. Those come with every step, so no `Enlist` has been accepted.

**A first try lost sales.** Commit 5a48f2e8 also wrote off such a group when it was silent, if it had no live event. An outside tester (a model) showed, with the script `estate-1`, that a group which began in format 3 and was switched while cut off looks the same.
That one does not wait, so an event could later move there and sell.

**A group whose machines are gone.** Events move only between groups of one format. So a silent group is harmless if it has no event, all others are in format 5, and it is not in format 5 unless it waits.
The last is now on record: `upgrade finish` notes each group that does not wait in group 0 *after* that has switched, and only then switches it. From format 5 group 0 keeps such notes, and its log orders them against the write-off.
A restore ends a group's wait too, so it leaves the same note. A first version forgot that, which `scenarios.groups.a_restore_enrols_every_group` showed.
`upgrade finish` had refused to begin without the group. It now passes over one that counts as begun and that group 0 has never heard from, and fails at its end.
Bans in every other group were rejected: format 4 has no entry for them, and each group that is added later would need them too.

**A group to which group 0 has tried to move an event.** That stores its addresses, so group 0 cannot tell whether it has accepted it. The command now closes the group first. One that has closed while it waits never sells, whatever group 0 has answered.

**What is left.** A group that is gone after such a try. It may have been accepted, and have been switched before it heard so. Nor can two such silent groups be written off, since they could move an event between them, or one for which an event was reserved.

One way remains for the first of those, and was not built. Group 0 could record each acceptance in format 5, and a group that has switched would ask anew. But the others must switch first.
Once group 0 has its addresses, such a group looks like any empty group that is down. So `upgrade finish` would have to pass over all of those, and would end the way back to 0.3.0 without having seen their replicas.

**Test.** `scenarios.write_offs`, `Enrolment.AnOperatorsNoteIsUndoneOnlyForAGroupThatWaitsAndNeverCame` and `ASilentGroupIsWrittenOffOnlyIfItCanNeverGetAnEvent`. `so_is_one_that_is_gone_after_such_a_try` is expected to fail.
