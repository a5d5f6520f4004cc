# The rename with the lower position won

An outside tester (a model) found it, with the script `estate-4`. No release had it.

**How it showed.** A rename timed out while group 0 was down. Another was done, and then the first one's retry. The event had the first name, although that answer had the lower position.

**Cause.** A rename has [the position of its first step](positions-fall-at-a-rename.md), in the event's log, but takes effect in the catalogue.

**Fix.** From format 5 the catalogue stores the highest position that a rename of the event has stated. A rename with a lower one acts as if the other had followed it: its name finds the event, but is a former name.
Refusing it would be as right, but would fail a call that only had to wait.

**The same for the expected demand.** Another tester (a model) found that the fix left it out, with the script `clients-3-an-earlier-amendments-expected-demand-wins`. 0.3.0 has that too.
It now has a highest position of its own, which costs such an amendment one more read of group 0. One that a client of 0.3.0 sends states no position, and acts when it arrives.

**Still open** (`venues-5-a-demand-from-before-the-switch-is-overwritten-after-it`). An amendment from before the switch left no position, so a late retry overwrites its name or demand. Format 4 has no place for one.
Taking every position from before the switch as overtaken would drop an amendment that nothing had followed. `so_it_does_before_the_switch` is expected to fail.

**Tests.** `scenarios.creations.the_rename_with_the_later_position_wins` and `the_expected_demand_with_the_later_position_wins`.
