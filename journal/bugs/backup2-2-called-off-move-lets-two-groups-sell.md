# A move to group 0 that was called off let a stale copy thaw

`backup2-2-called-off-move-lets-two-groups-sell`. An outside tester (a model) found it on real processes.

**How it showed.** As in [its sibling](moves-1-retire-thaws-a-stale-copy-seat-sold-twice.md), two groups sold one event after a retirement.

**Cause.** An `Open` over group 0's outdated frozen copy wrote a fresh record, with a lower `entered` than the bequest had left. The
sibling's line was not involved, and a patch of either line left the other bug.

**Fix.** The same rule in `Residences::put`, at no cost.

**Tests.** `MoveScripts.AMoveToTheHeirThatIsCalledOffLeavesWhatItInherited`. With only the sibling's line mended, seeds 6, 31 and 266 of `--moves --tours` showed it.
