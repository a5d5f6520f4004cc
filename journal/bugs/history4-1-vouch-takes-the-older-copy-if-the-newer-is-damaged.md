# `vouch` took the older copy if the newer was damaged

`history4-1-vouch-takes-the-older-copy-if-the-newer-is-damaged`. An outside tester (a model) found it on real processes.

**How it showed.** A move was tried twice, and the second copy had a flipped bit. `vouch` brought back the first, and a seat was sold again.

**Cause.** It took the copy that reached furthest, and a log that is read without its mark just ends at its first bad frame.

**Fix.** It no longer chooses between set-aside copies. It names them, and the operator moves the earlier one away.

**Test.** `storage.Vouch.LeavesTheChoiceOfTwoSetAsideCopiesToTheOperator`.
