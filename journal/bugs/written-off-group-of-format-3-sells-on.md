# A written-off group of format 3 sells on (open)

An outside tester (a model) found it.

**How it showed.** A group that began in format 3 is written off while it runs and cannot reach group 0. It goes on selling to hosts with an older cluster file. It can also move an event to a group that is added later in format 3, or take one in.

**Cause.** Such a group never waited for group 0, and keeps no record of having been heard. So it cannot tell itself from a healthy group that is cut off, which must go on selling.

**Fix.** None is complete. A write-off that would archive a live event needs `--accept-loss`. The command now also looks again when it is done, and fails if an event has moved into the group meanwhile.

| Considered | Why not |
|---|---|
| The group asks the other groups too | It may be cut off from them as well |
| A replica of format 3 serves only once group 0 has answered it | A restart would then need group 0, though a group that is down must stop only its own sales. And the machines of a group that was given up are not upgraded |
| Each group that is added later gets the bans | The event sells on in the written-off group instead, so the same sales are lost |

`upgrade finish` ends the risk for every group that it switches.

**Test.** Two tests of `scenarios.older_groups` are expected to fail: `one_that_is_written_off_before_the_switch_and_cannot_reach_group_0_stops_selling`, and `an_event_that_is_written_off_before_the_switch_does_not_sell_in_a_later_group`.
