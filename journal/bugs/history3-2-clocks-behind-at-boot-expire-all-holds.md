# Clocks that were behind for a second expired every hold

A tester (a model) found it: history3-2-clocks-behind-at-boot-expire-all-holds.

**How it showed.** All five replicas booted with clocks an hour behind, which were then set right. A hold of 15 minutes had expired after 4 s.

**Cause.** [Log time steps back](../log-time.md) to a majority's clocks, and moves deadlines with it. The step forward then counted as time that had passed.

**Fix.** The inventory remembers its last steps back. A later gap between entries of over half such a step is taken for the clocks' return, and moves live holds forward by at most the step.
It begins to remember at a group's first write of format 3, so that logged entries keep their effect.

**Cost.** The log cannot tell that gap from a pause. After a true correction, the first pause of that length keeps holds too long, by at most the step. The feed has a new kind of change.

**Not covered.** A step forward with no step back before it, as when the outage was longer than the error, ends the holds that were granted meanwhile at the times that they were given.
So does a return while the event is frozen in a move. Telling those apart needs the leader to log how far its clock stepped.

**Tests.** `Guards.ClocksThatFallBehindAndReturnExpireNoHold` and `Guards.ALoggedReturnOfTheClocksStillExpiresItsHolds`.
