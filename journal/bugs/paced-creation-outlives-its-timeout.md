# A paced creation outlived its timeout

An outside tester (a model) found it while trying the fixes for 0.4.0. Its script was `clients-4`.

**How it showed.** A creation with a timeout of 1 s waited behind stadiums with 20 s. The group stopped, and its callback ran after 20 s.

**Cause.** A waiting creation had no timer. In its place, the first timeout of one under way sent all the others.
That was a second bug: one short timeout on a healthy group released hundreds of stadiums at once, which is what the pacing is there to prevent.

**Fix.** Each waiting creation ends at its own timeout, unsent. A timeout frees only its own part of the window.
The timeout still counts from the group's last answer to a creation. Counting from the call was rejected, since the tail of a large batch would then fail on a healthy group.

**Tests.** `PacedCreations.EndAtTheirOwnTimeouts` and `StayPacedAfterATimeout`.
