# A path that got 10 ms longer was taken for an overload

Found by an outside tester (a model), as `sale2-8-a-longer-path-is-taken-for-an-overload`.

**How it showed.** After such a step a group at a fifth of its capacity shed hundreds of calls, and more at each hand-over of the next 10 s.

**Cause.** All delay over the least of the last 5 to 10 s counted as a queue. Only a flood was tested for being a longer path. Admission excused a smaller delay only once it had cut the window to nothing, and each leader began afresh.

**Fix.** `replica/detour.h` applies that test to a delay of 7 to 150 ms that comes in one step: if the cuts take a third off the rate and it stays level, it is no queue. Calls are excused while that is open, the cuts are then taken back, and the grant hands the finding to the next leader. The grant has one more byte. A true queue that comes in one step and stays level delays the first refusals by as long, up to 1.5 s. A first version tried every level delay and let its excuse fade. That told a rush from thousands of clients after 350 ms, since their relays' queue is level too.

**The rest of it.** The script still failed two runs of five on a busy machine, and two of three when it was taken up again. Traces showed three causes.

- One sample of 14 ms, in a level of 11, ended the trial for good. A spike of up to 50 ms now does not, and the level may be lowered once, in case the trial began in one.
- Restarted replicas know no old length, so the quorum's delay came and went, and one low sample erased the finding. It now fades over 0.5 s.
- After a larger step the group really stalls: statuses are missing for as long as the step, clients skip the followers, and those then fetch the bodies a window at a time. That took 1.2 s after a step of 60 ms, 2 s after 120 ms and 3 s after 200 ms, in which 103, 0 and 8,225 calls were shed. A proved step now counts as a stall of twelve times its size, and steps of 40 to 240 ms shed nothing on four seeds each. The stall itself remains.

A first version gave that excuse for every flood that outlasted its test. A rush on slow links does that too, and its refusals came 3.6 s late. So only a flood that came in one step gets it.

The script then passed six runs of six, at load averages of 51 to 58, and later five of five, at 35 to 77.

**Test.** `sim.Seeds/WithRoom.PathsThatGet*`.
