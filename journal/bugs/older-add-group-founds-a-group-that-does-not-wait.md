# The previous release's `add-group` founded a group that did not wait

**How it showed.** An outside tester (a model) ran 0.2.0's `add-group` after `upgrade finish`, and started the group with this release and no path to group 0. It sold a seat.
Once it was stopped, `group retire` wrote it off "with 0 live events", and asked for no `--accept-loss`. A backup passed without the order. The event was created again in group 0, where the same seat could be held.

**Cause.** A group's format comes from the program that makes its directories, and only a group of format 4 waits. A write-off at format 4 assumes that every group has waited, or was enrolled at the switch.

**Options.** A replica cannot raise its own format at its first start, since before the switch it must be able to go back, and it may not reach group 0 to ask.
Keeping the old write-off's checks would keep the machinery that enrolment replaces, and they never stopped such a group from selling.

**Fix.** `ClaimGroup` names the format, and group 0 refuses any but its own. The older program then adds nothing, though it words the refusal as an old cluster file.

**Test.** `Enrolment.NoGroupIsAddedInFormat3OnceGroup0HasSwitched`.
