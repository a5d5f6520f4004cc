# Seeds that had failed were in no test

Known issue 37, from reading the tests.

**Fix.** The seeds of [slow-seeds.md](../slow-seeds.md) are in `failed_seeds.txt`, and run with the options that they failed with. All pass, and so do 1273 and 8401814 with slow snapshots.
Misses that remain are staged in `known_issues_test.cpp` so that they show on nearly any seed, since a change to the protocol gives a seed another story.

**Test.** `sim.Seeds.ThoseThatFailedWithRelaysOrRollbacks`, `SomePassWithSlowSnapshots` and `sim.KnownIssues`.
