# `vouch --yes=false` vouched

`core2-10-vouch-takes-yes-false-for-a-yes`

**Found by.** An outside tester (a model), at d131133.

**How it showed.** It wrote a mark and exited with 0.

**Cause.** The flag was bound to no value, and only its count was read.

**Fix.** As for [the archive](clients-11-archive-takes-yes-false-for-a-yes.md).

**Test.** `scenarios.arguments.a_false_yes_confirms_nothing`.
