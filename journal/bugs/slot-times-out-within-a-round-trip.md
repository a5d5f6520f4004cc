# A far replica's transfer timed out before any answer could come

`slot-times-out-within-a-round-trip`. A developer (a model) found it in the simulator. It was not run on real processes.

**How it showed.** A replica 250 ms away began its snapshot again every 6 s, and never finished it.

**Cause.** A slot timed out after 400 ms, which is less than that round trip. Late pieces excused the slots that followed, so transfers went on by chance. A
late refusal excused nothing, so the replica never learnt that its source's lease had ended.

**Fix.** A slot has two round trips to its source, if they take longer than that.

**Tests.** `sim.Seeds/FarFollowers.AreNotWaitedForByALeaderThatANearMajorityCanReplace`, whose first seed never healed without it.
