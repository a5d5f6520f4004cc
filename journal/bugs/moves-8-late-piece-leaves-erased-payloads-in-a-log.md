# A late piece of a move left payloads in the target's log

`moves-8-late-piece-leaves-erased-payloads-in-a-log`. An outside tester (a model) found it on real processes.

**How it showed.** A source woke from a pause and sent one more piece. The target had dropped its copy and wiped its log, so the piece's payloads stayed there after the event was archived.

**Cause.** Other late requests with payloads ask for another wipe of the log. A step did not.

**Fix.** A piece that is refused or repeated asks for one. A repeat counts because its payload may have been erased in between. It costs a wipe after a move that had to send a piece again.

**Tests.** `TicketService.APieceOfAMoveThatIsLoggedToNoEffectAsksForAWipe`.
