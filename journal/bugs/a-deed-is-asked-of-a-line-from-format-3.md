# Replicas that went back to 0.3.0 were refused for want of a deed

An outside tester (a model) found it, with the script `last-2-the-mixed-form`. [The deeds](old-hosts-of-0.3.0-sell-twice.md) caused it.

**How it showed.** A majority moved in format 3 and went back to 0.3.0, which switched to format 4. When one of the other two restarted, the group stopped.

**Cause.** In format 3, 0.3.0 drops all stays, and the deeds with them. The other two still knew the lines, and refused their owners as old hosts.

**Fix.** A line that is begun in format 3 says so in one bit of its stays' numbers, which 0.3.0 keeps when it outbids. Nobody asks 0.3.0 for the deed of such a line.
We rejected forgetting a peer's line once it is seen to run 0.3.0, since a replica that was down meanwhile would spread it again.

**Cost.** Old hosts of 0.3.0 that a move in format 3 left behind are not refused after a switch to format 4 either. They hold just what those replicas hold, so no rule could tell them apart.

**Test.** `scenarios.previous_hosts.a_restart_stops_nothing_after_only_the_moved_replicas_went_back_and_switched`, and `Stays.OfThePreviousReleaseNeedNoDeed...`.
