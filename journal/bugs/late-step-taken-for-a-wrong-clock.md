# Moves were undone for "clocks too far apart" with one clock

Known issue g. Outside checks (models) saw it behind slow links and on a starved machine.

**Cause.** The target compares its log time with the source's time in the step, and cannot tell a wrong clock from a step that was over 5 s on its way. That refusal ended the move.

**Fix.** The mover knows how long the exchange took. If it took over a second, the attempt is tried again, and after five the reason says that the steps were too slow.

**Check.** With replicas of both groups paused at random for up to 6.5 s, d131133 gave that reason in 1 move of 119, and this release in none of 213.

**Tests.** `MoveScripts.ALateStepIsNotTakenForAWrongClock`, `MoveScripts.AWrongClockUndoesAMove`.
