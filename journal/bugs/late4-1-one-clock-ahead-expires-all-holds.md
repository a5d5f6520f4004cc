# One machine whose clocks both leapt expired every hold

`late4-1-one-clock-ahead-expires-all-holds`

**Found by.** An outside tester (a model), in this release's own fixes.

**How it showed.** With two of five down, log time followed a follower that was an hour ahead by its wall clock and its monotonic one.

**Cause.** The first fix of sale4-1 went by the latest reckoning.

**Fix.** The leader goes by its own, and by none if they are over 5 s apart. The cost is that such a bare majority sells nothing meanwhile, where d131133 outvoted one such machine, and was misled by two.

**Test.** `protocol.Clocks.AMachineThatIsWrongByBothOfItsClocksDoesNotVouchForItself`.
