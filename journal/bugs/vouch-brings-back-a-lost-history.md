# `vouch` swapped a voter's files for a lost history

An outside tester (a model) found it. Its script is `votes-12`.

**How it showed.** A replica kept set-aside files of a history that the group had given up. A later vouch brought those back, and the group stopped as diverged.

**Cause.** It took the members with the highest index from all folders, and so compared two histories.

**Fix.** The folders' names record which life followed which. `vouch` reads them from the newest back, and stops at the first that was admitted. Letting only the directory's own files win would have failed after one more rejoin.

**Test.** `scenarios.whose_vote.a_history_that_was_given_up_does_not_come_back`.
