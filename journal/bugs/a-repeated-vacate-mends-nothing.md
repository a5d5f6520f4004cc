# A `vacate` that was cut short and repeated left the log unmended

**How it showed.** [The runbooks' test](../runbooks-at-random.md) killed a replica, killed its `vacate` at the first sync, repeated it, and moved the replica away and later back. `vouch` then refused the whole copy:
"write 281 of the log is not the one that its mark saw". A log of 0.3.0, or one with a torn last write, was refused at the first move. Only `--accept-loss` helped. No sale was lost, and no release had this bug.

**Cause.** `vacate` completes the log from the mark, with the frame that the mark carries and with the end block. It did so after it had vacated the mark. A repeat does not believe a vacated mark, so it skipped that step.

**Fix.** It completes the log first. To believe a vacated mark was rejected: that may be from an earlier stay, and would then call a short copy whole. A `vacate` that is killed now more often leaves the mark as it was, but it has reported no success.

**What stays.** Without `vacate`, the copy can lack a frame that the old mark carries. An old host that boots can also write frames of its own. If the replica later returns there, the mark and the log have forked, and `vouch` cannot tell which is the newer.
It refuses, and `--accept-loss` then loses nothing.

**Test.** `Vouch.TakesALogWhoseVacateWasCutShortAndRepeated`.
