# After a boot with clocks in 1970, a moved event was in the year 9999 for good

`history3-4-moved-event-is-stuck-in-year-9999`. An outside tester (a model) found it on real processes.

**How it showed.** Its holds were granted at the end of time, and could not be bought. No restart or move helped.

**Cause.** A moved event's time has a floor, which steps back with log time. A step to near zero took it below zero, and it is unsigned.

**Fix.** A floor below zero binds nothing. The stored value is as before, so a state that already has one is mended too, and entries that d131133 logged keep their effect. A hold that was granted in that state before the upgrade may never expire, and has to be released.

**Tests.** `TicketService.AnEventThatHasMovedSellsAfterLogTimeWasNearZero`.
