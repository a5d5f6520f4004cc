# The clock of the host that ran `restore` ended holds and lowered numbers

An outside tester (a model) found it in 0.3.0.

**How it showed.** The scripts `backup-1`, `upgrade-7` and `backup-8` show it. With a clock 4 s slow, the backup's holds expired at the start, and a lost cursor was given out again. With one 30 s fast, order numbers leapt 37 hours ahead, so those of the next restore were lower.

**Cause.** `restore` leapt each event with live holds halfway to its own time, and not at all if that was before the backup. A start then took the missing leap for the work of 0.2.0. A leap into the future made the group's own leap take its clocks for wrong, and add a day. The first index came from the same clock.

**Fix.** A restore counts as made 2 to 500 ms after its backup. The host's clock only picks the moment within that span, so that two restores differ even if both sell while their replicas' clocks are still behind the backup. The index goes on from the backup's, since a spare's positions follow the replicas' clocks anyway. In format 5 `restore` leaps nothing: the group leaps first and then returns the time, so nothing is inferred. A restored event also answers a cursor far beyond its own with `cursor_too_old`.

Refusing a slow clock would stop a recovery, and cannot see a fast one. Formats 3 and 4 cannot record who restored a state, because replicas of 0.3.0 compare that record's bytes. They now ask whether an event has leapt since the backup's time, which needs no guess about the host.

The cost, in formats 3 and 4 only: one pair of restores in 4,093 shares the cursor of its first `returned`. The seats are the same at that cursor in both.

**Test.** `service.FormatsAndErrors/RestoringClock`, and `Standby.CallsACursorLostThatAFasterClockGaveOut`.
