# A move that was undone left its event pinned

`operator3-5-undone-move-leaves-the-event-pinned`. An outside tester (a model) found it on real processes.

**How it showed.** `event move --pin` exited with 2, and had pinned the event in the group that it was to leave.

**Cause.** The command pinned first, in a call of its own.

**Fix.** The pin is part of the one command, and the target sets it as the event starts there.

**Tests.** `MoveScripts.AMovePinsItsEventOnlyIfItArrives`, `scenarios.moves.a_move_that_is_undone_pins_nothing`.
