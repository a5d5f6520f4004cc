# Calls failed in a rolling restart, and mute followers cut the answers (not reproduced)

Known issues 23 and 25, found by the project's own timings and by an outside tester (a model).

**How they showed.** At 100,000 requests a second on a crowded machine, five rolling restarts of eight failed calls. Two followers that kept falling mute for 60 to 400 ms cut the answers from 24,000 a second to 9,000.

**What was tried.** In the simulator, at 60% of the capacity, neither sheds a call. A rolling restart at 80%, with every replica paused for 13% of the time, shed 1,334 calls, but that group has next to no room. With 400 clients at 70% it shed thousands. The likely cause, which was not confirmed, is the one busy client among them (`known-d`). Neither was run again on real processes at those rates. The rolling restart of `sale2-8` was, and its causes are mended.

**Test.** `sim.Seeds/WithRoom.ARollingRestartShedsNothing` and `TwoFollowersThatKeepFallingMute*`.
