# Clocks that were behind for a second expired every hold

A tester (a model) found it: history3-2-clocks-behind-at-boot-expire-all-holds.

**How it showed.** All five replicas booted with clocks an hour behind, which were then set right. A hold of 15 minutes had expired after 4 s.

**Cause.** [Log time steps back](../log-time.md) to a majority's clocks, and moves deadlines with it. The step forward then counted as time that had passed.

**Fix.** The inventory remembers its last steps back. A later gap between entries of over half such a step is taken for the clocks' return, and moves live holds forward by at most the step.
It begins to remember at a group's first write of format 3, so that logged entries keep their effect. A restore forgets the steps, or the time since the backup would pass for their return.

**Cost.** The log cannot tell that gap from a pause. After a true correction, the first pause of that length keeps holds too long, by at most the step. The feed has a new kind of change.

**Still open.** A step forward with no step back before it, as when the outage was longer than the error, ends the holds that were granted meanwhile at the times that they were given.
The log says the same for that step as for a pause, so a fix needs the leader to log how far its clock stepped.

The steps are the group's, and do not move with an event. So holds also end early if the clocks return while the event is frozen, or after it has moved to a group that saw no step back.
Giving the steps to the target was weighed and not built: they would prolong its other events' holds, so each event would need steps of its own, in its stored state and in a move's copy.

**Tests.** `Guards.ClocksThatFallBehindAndReturnExpireNoHold`, `Guards.ALoggedReturnOfTheClocksStillExpiresItsHolds` and `Restores.TheTimeSinceTheBackupIsNotTakenForAReturnOfTheClocks`.
The two `KnownIssues` tests of `inventory_test` show what is open, as expected failures.
