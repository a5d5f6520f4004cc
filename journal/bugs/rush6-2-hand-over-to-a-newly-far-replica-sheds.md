# A hand-over to a replica that has just got far sheds a few calls (open)

`rush6-2-hand-over-to-a-newly-far-replica-sheds`. An outside tester (a model) found it on real processes.

**How it showed.** The replica's paths had got 150 to 250 ms longer 3 s before. Five hand-overs of twelve shed up to 1% of the calls. The simulator shows it on
two seeds of seven.

**Cause.** Not traced. The new leader may still take part of its paths for a queue.

**Fix.** None was tried.

**Tests.** `sim.Seeds/Pace.AHandOverToAReplicaThatHasJustGotFar...`, which asserts the miss.
