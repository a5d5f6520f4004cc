# A path that got 10 ms longer was taken for an overload

Found by an outside tester (a model), as `sale2-8-a-longer-path-is-taken-for-an-overload`.

**How it showed.** After such a step a group at a fifth of its capacity shed hundreds of calls, and more at each hand-over of the next 10 s.

**Cause.** All delay over the least of the last 5 to 10 s counted as a queue. Only a flood was tested for being a longer path. Admission excused a smaller delay only once it had cut the window to nothing, and each leader began afresh.

**Fix.** `replica/detour.h` applies that test to a delay of 7 to 150 ms that comes in one step: if the cuts take a third off the rate and it stays level, it is no queue. Calls are excused while that is open, the cuts are then taken back, and the grant hands the finding to the next leader. The grant has one more byte. A true queue that comes in one step and stays level delays the first refusals by as long, up to 1.5 s. A first version tried every level delay and let its excuse fade. That told a rush from thousands of clients after 350 ms, since their relays' queue is level too.

**Still open.** The script passed three runs of five, at load averages of 60 to 100. The others failed 177 and 527 calls, and its control none in three. Noise on a busy machine may end a trial, but that was not traced. A step of 60 ms can shed up to 1% of the calls of the next seconds. One of 200 ms is a flood, and sheds thousands (`sim.KnownIssues/Overload.PathsThatGetFarLongerShedCalls`).

**Test.** `sim.Seeds/WithRoom.PathsThatGet*`.
