# A slewed clock passed for a queue

An outside tester (a model) found it in 0.3.0. Its script was `slewed-clock-is-taken-for-a-queue`.

**How it showed.** With one needed replica's clock slewed by 1.5%, a group with room shed 19 to 30% of 10,000 calls a second.

**Cause.** The queue on a path was how much later than their quickest its statuses came, by the two machines' clocks. Clocks that run apart add to that without end.

**Fix.** Drift adds nothing to a round trip, which one clock times. So a path's queue is at most what its round trip has grown by since the path was last empty. `CLOCK_MONOTONIC_RAW` was rejected: it stops in a suspend, and leaves the error of the crystal that NTP corrects. A least round trip with its own epochs was tried, and could roll over during a flood, which hid a real queue.

The change of timing made a seed of `WithRoom.PathsThatGetFarLonger...` shed 236 calls, for an older fault. After a step of 200 ms in all paths, the first grants allowed 66 ms, where calls had waited 440. The leader now excuses a delay that follows a silence. Excusing it only once the doors had shut was tried first, and came 30 ms too late.

**Test.** `sim.Seeds/WithRoom.*SlewedClockDelaysNoCall`.
