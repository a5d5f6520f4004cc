# A good disk was told to rejoin

`core2-9-a-good-disk-is-told-to-rejoin`. An outside tester (a model) found it on real processes.

**How it showed.** After a restart C copied a shorter log of a later term. Its leader remembered more, and took it for an old disk.

**Cause.** A copy left the term first only if this run had acknowledged something in it.

**Fix.** A replica with a [proof](../proof-in-memory.md) copies nothing. One without copies only once it has a floor, which is in a later
term than any in which an earlier run acknowledged.

**Test.** `protocol.Unproven.CopiesNothingInATermInWhichItMayHaveAcknowledged`.
