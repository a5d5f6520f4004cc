# A late step of a retired group left an arrival open in group 0 for good

**How it showed.** 4 of 20,000 seeds of moves ended with group 0 still awaiting an event that sold elsewhere. No answer was wrong. 0af3c20f has it too.

**Cause.** Group 0 refused a move's first step, since it kept an old copy for a backup. The source then moved the event elsewhere, and retired. A delayed copy
of that step came once the old copy had gone, and was taken. Only the source would have ended that arrival.

**Fix.** Group 0 takes no first step from a group that it has inherited from. Other groups do not know who has retired, so by reading the same could befall
them. No seed has shown that.

**Tests.** `sim.MoveSeeds.ALateStepOfARetiredGroupBeginsNoArrival`.
