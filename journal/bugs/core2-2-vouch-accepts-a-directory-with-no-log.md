# `vouch` accepted a directory with no log

`core2-2-vouch-accepts-a-directory-with-no-log`

**Found by:** An outside tester (a model), on real processes at d131133.

**How it showed:** A copy had `segments/` but no file in it. The replica voted without its sales.

**Cause:** Without a mark, a log of no frames had no problem.

**Fix:** Such a log is refused, whatever the flags, unless the replica's own mark says that nothing was ever written. A
copy that lacks some of its segment files, or whose newest one is cut short, is refused too.

**Test:** `Vouch.RefusesACopyThatLacksAFileOrPartOfOne` in tests/host/storage/mark_test.cpp;
`a_directory_without_its_log_is_refused` in tests/system/scenarios/vouch_test.py.
