# Two restores of a backup could give out the same numbers

A reviewer (a model) found it by reading. A unit test shows it; it was not seen on real processes.

**How it showed.** If a restored group's first write came while its log's time was still the backup's, its revisions were those of any other such restore. So were the hold IDs and order numbers of an event that it created then.

**Cause.** Those leaps went by the log's time. The others already went by the restore's time in that case.

**Fix.** They all do. It costs nothing.

**Tests.** `TicketService.TwoRestoresAtTheBackupsTimeShareNoNumber`.
