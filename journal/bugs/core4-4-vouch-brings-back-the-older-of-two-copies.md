# `vouch` brought back the older of two copies

`core4-4-vouch-brings-back-the-older-of-two-copies`. An outside tester (a model) found it on real processes.

**How it showed.** A move was tried, called off, and made later into the same directories. After `vouch`, the sales in between were gone.

**Cause.** Two set-aside folders held one incarnation, and `vouch` took the first by their names, which are partly random.

**Fix.** It takes the copy with the most frames. It refuses, and names both, if another is damaged and may have gone further, or if the
directory's own files are the shorter ones, since those may have run since.

**Test.** `storage.Vouch.BringsBackTheNewerOfTwoCopies` and `RefusesACopyInPlaceThatIsOlderThanOneSetAside`.
