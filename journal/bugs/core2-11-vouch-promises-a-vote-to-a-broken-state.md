# `vouch` promised a vote to a broken state

`core2-11-vouch-promises-a-vote-to-a-broken-state`

**Found by:** An outside tester (a model), on real processes at d131133.

**How it showed:** It reported success for a missing or damaged state, and the next start rejoined.

**Cause:** `vouch` had checks of its own, and swallowed the damage that it met.

**Fix:** It runs the start's own loading (`load_files` in host/server/recover.cpp). It also refuses to bring older files
back while the newest cannot be read, since those might show that the older ones have lost the vote.

**Test:** `a_damaged_state_is_refused` in tests/system/scenarios/vouch_test.py;
`Vouch.BringsNothingBackWhileTheNewestFilesCannotBeRead` in tests/host/storage/mark_test.cpp.
