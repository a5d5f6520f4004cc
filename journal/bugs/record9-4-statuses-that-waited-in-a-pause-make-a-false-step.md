# Statuses that waited through a pause made a false step of the clocks

`record9-4-statuses-that-waited-in-a-pause-make-a-false-step`. An outside tester (a model) found it on real processes.

**How it showed.** One follower was paused, and the others were killed 1.5 s later. When all came back after 12 s, the follower logged a step forward, and a
hold that had expired was bought. No clock was wrong. The same cause hid a true step back.

**Cause.** A status that has waited is known by the round trip of its echo. Peers stop echoing a replica that is silent, and a status with no echo passed for a
new one. So their last statuses gave a time that was 12 s old.

**Fix.** For a second after a pause, a status with no echo counts as old. One rule leaves old statuses out of the clocks, the monotonic clocks and the looks.
The first try [left out every status with no echo](core10-2-one-way-cut-hides-clocks-and-looks.md).

**Tests.** `sim.Seeds/ClockSteps.AreNotMadeOfStatusesThatHadStoppedEchoingAPausedReplica`.
