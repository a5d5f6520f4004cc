# A refused `vouch` destroyed the mark in use

`core4-6-refused-vouch-destroys-the-live-mark`. An outside tester (a model) found it on real processes.

**How it showed.** `vouch` was aimed at a leftover directory from `init`. It refused, but the real directory then lost its vote.

**Cause.** It opened the directory as a start does, which rejoined, and so wrote a new mark before the refusal.

**Fix.** It opens the directory with rejoining forbidden.

**Test.** `storage.Vouch.ForALeftoverFoundingDirectoryLeavesTheMarkOfTheOneInUse`.
