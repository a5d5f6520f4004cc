# Calls were shed when the majority came to need followers that had got far

Found by an outside tester (a model), as `far8-5-newly-far-quorum-still-sheds`.

**How it showed.** Two followers got 190 ms farther each way, and the other two died some seconds later. From 1.0 s after that, 40 to 1,198 calls were shed, though the group had room.

**Cause.** Traced in the simulator. The leader counts only the delay that all its paths share, so it meets the longer paths when the near followers die, and takes them for a queue.
It keeps the least window for a round trip and 150 ms, until the delay proves to be no queue. Clients hear of the larger window through the far followers, another round trip later.
That is 1.3 s, and the patience for a lost replica was 1 s.

Above 4 MiB a second there was a second cause. The queue showed some 20 ms after the deaths, but a peer counted as lost only after 50 ms. The grants in between said to shed after about 50 ms, and clients acted on them.

**Fix.** A peer counts as lost if it has not been heard since the group last had room. The patience is then a second and two of the majority's round trips (`replica/shedding.cpp`).
The cost is that a rush which begins just as a replica dies is told that much later.

| Simulated runs that shed | Before | After the longer patience | After both |
|---|---|---|---|
| 1,500 calls a second, 160 to 240 ms, deaths 1 or 6 s later | 12 of 30 | 0 of 30 | Not run |
| 8,000 calls a second, 200 ms, deaths 6 s later | 3 of 4 | 3 of 4 | 0 of 4 |

Giving [a slot its round trip](slot-times-out-within-a-round-trip.md) had not helped. Excusing the delay once it has proved to be no queue was tried first. It mended 190 ms, but came too late at 240 ms, and missed some runs at 160 ms.

**Test.** `sim.Seeds/WithRoom.PathsThatGotFarLongerBefore*`, which shed 2,265 to 4,205 calls before.
On real processes the tester's script now shed nothing in six rounds of six.
