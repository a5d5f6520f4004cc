# A read mixed two revisions

`history-1-availability-mixes-two-revisions`

**Found by.** An outside tester (a model), at d131133.

**How it showed.** `GET E` showed a sale as open, with the closing time of a later revision.

**Cause.** The terms came from a second read, which could be newer than the first.

**Fix.** If the second read has another revision than the answer names, the gateway reads again. Putting the terms into the result would have made every such read larger, for a rare race. The command line reads the manifest first, and follows the same rule.

**Test.** `scenarios.answers.a_read_shows_one_revision`.
