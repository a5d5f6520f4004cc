# `upgrade finish` enrolled a waiting group, which could then never be written off

An outside tester (a model) found it, with the script `upgrade-5`.

**How it showed.** A new group could not reach group 0, and `upgrade finish` ran again. Once that group's machines were off, `group retire` and every backup failed for good.

**Cause.** The command told group 0 that each group which answered had begun. It asked with `ReadGroup`, which shows a waiting group as open.

**Fix.** It asks with `Locate`, and switches a waiting group without vouching for it. We did not let `--accept-loss` write off a group that has begun, since such a group may run on and sell.

A second way into the same trap turned up while reading. In format 3, two groups that had never started each blocked the other's write-off, because every other group had to answer.
Now a silent group that has never begun is passed over. If it has a live event, which may have moved on to the other, the write-off needs `--accept-loss`.

**Groups that 0.3.0 has already enrolled.** No entry of format 4 can write off a group that has begun. From format 5 one can, if the group has just told the command that it waits, and group 0 has never been sent its addresses. Those come with every step, so no `Enlist` has been accepted.

**A first try lost sales.** Commit 5a48f2e8 also wrote off such a group when it was silent, if it had no live event. An outside tester (a model) showed, with the script `estate-1`, that a group which began in format 3 and was switched while cut off looks the same.
That one does not wait, so an event could later move there and sell. A silent group is now refused again.

**What is left.** Such a group whose machines are gone cannot be written off. It would take a ban in every other group, and in each that is added later, which was not built. Nor can one to which group 0 has tried to move an event, since that stores its addresses.

**Test.** `scenarios.write_offs`, and `Enrolment.AnOperatorsNoteIsUndoneOnlyForAGroupThatWaitsAndNeverCame`. `so_is_one_whose_machines_are_gone` is expected to fail.
