# A replacement was told to stop when its old host booted

An outside tester (a model) found it, with the script `runbook-1-a-replacement-is-told-to-stop-when-its-old-host-boots`. No release had it, and nothing was lost.

**How it showed.** The healthy successor logged "If it has been moved or replaced, stop it". And if the successor led and paused, the old machine advised a vouch for itself.

**Cause.** An answer to a stray also goes to its place's address, and the successor took it for its own. While the successor is silent, peers may take the old machine for it, and stop calling it a stray.

**Fix.** Only an answer to this run counts. A replica stops thinking itself astray only on the word of a peer whose members give it a vote.

**Test.** `Stays.OnlyTheRunThatAskedIsAstrayAndStaysSoWhileItHasNoVote`.
