# `upgrade finish` enrolled a waiting group, which could then never be written off

An outside tester (a model) found it, with the script `upgrade-5`.

**How it showed.** A new group could not reach group 0, and `upgrade finish` ran again. Once that group's machines were off, `group retire` and every backup failed for good.

**Cause.** The command told group 0 that each group which answered had begun. It asked with `ReadGroup`, which shows a waiting group as open.

**Fix.** It asks with `Locate`, and switches a waiting group without vouching for it. We did not let `--accept-loss` write off a group that has begun, since such a group may run on and sell.

A second way into the same trap turned up while reading. In format 3, two groups that had never started each blocked the other's write-off, because every other group had to answer.
Now a silent group that has never begun is passed over. If it has a live event, which may have moved on to the other, the write-off needs `--accept-loss`.

**Test.** The last three tests of `scenarios.write_offs`. A group that 0.3.0 has already enrolled must still reach group 0 to retire, and `scenarios.previous_release.a_waiting_group_that_its_switch_has_enrolled_can_be_written_off` is expected to fail.
