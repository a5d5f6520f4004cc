# A rename's payload outlived its event

An outside tester (a model) suspected it from the code. It was shown in a test of the service, and not on real processes.

**How it showed.** An event outside group 0 was renamed with a payload, and archived. Nothing asked for a wipe of group 0's log, which has that payload too.

**Cause.** Only the event's own group counted an archive as an erasure.

**Fix.** Group 0 wipes its log when the catalogue retires an event, if a catalogue's request has had a payload since the last time. After a start it assumes so. A start also wipes it
once any event has been archived, since a wipe may have been cut short.

**Tests.** `TicketService.TheCatalogueWipesARenamesPayloadOnceAnEventIsArchived`.
