# `vouch` brought back the older of two copies

`core4-4-vouch-brings-back-the-older-of-two-copies`. An outside tester (a model) found it on real processes.

**How it showed.** A move was tried, called off, and made later into the same directories. After `vouch`, the sales in between were gone.

**Cause.** Two set-aside folders held one incarnation, and `vouch` took the first by their names, which are partly random.

**Fix.** It refuses, and names both, unless the directory's own files are such a copy and reach furthest. Our first fix took the
longer one, which [damage can make the older](history4-1-vouch-takes-the-older-copy-if-the-newer-is-damaged.md).

**Test.** `storage.Vouch.LeavesTheChoiceOfTwoSetAsideCopiesToTheOperator` and `RefusesACopyInPlaceThatIsOlderThanOneSetAside`.
