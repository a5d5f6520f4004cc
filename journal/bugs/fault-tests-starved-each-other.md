# Three fault tests failed under ThreadSanitizer

CI found it at 54cb30c3.

**How it showed.** `AnAddedGroupSellsBesideTheFirst` and two `Replier` tests failed. They are the test before `AllTwentyFiveAreKilledAndRestarted` and the two after it. CI kept no output.

**Cause.** Two fault tests run at once, and that one claimed the processors of five replicas for its 25. Beside it on a busy machine the first shed calls, and `Replier.IsKilled` never got the 64 entries in 500 ms
that fill its queues. A busy machine alone does the same, so the neighbour is the likely cause and not a proven one.

A second cause turned up in `ARollingRestartFailsNoRequest`, which took 15 s against 7.5 s at d131133, and failed two runs of three. ThreadSanitizer holds an exit for a second if another thread lives, and the log's new thread always does.

**Fix.** Those tests run alone, and the hold at exit is off. No test's limits or load changed. The rolling restart then took 7 to 12 s, against 8 to 11 s at d131133 in turn with it. Each failed two runs of five at a load of 55 on 32 cores.
