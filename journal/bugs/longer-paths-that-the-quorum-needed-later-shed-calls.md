# Paths that had got longer shed most calls once the quorum needed them

Found in the simulator by a developer (a model) who was checking the journal's claims.

**How it showed.** Under 2,000 calls a second, two followers' paths got 60 to 140 ms longer. Two other replicas died 2 s later.
The group then shed nine calls in ten until the paths' old length was forgotten, 5 to 10 s after the step.

**Cause.** A delay is put on trial as a longer path only if it comes in one step from none (`replica/detour.cpp`). A new leader had never seen none.
A leader that lived on saw the delay build up, as the last statuses of the dead grew old. So both took it for a queue, and kept the least window.

**Fix.** A change in the replicas that are heard counts as a step, and so does a term's first review. The trial is as before, and none begins while calls are being shed.

**Tests.** `sim.Seeds/WithRoom.PathsThatGotLongerBefore*`.
