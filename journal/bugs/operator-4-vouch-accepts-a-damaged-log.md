# `vouch` took damage for a torn tail

`operator-4-vouch-accepts-a-damaged-log`

**Found by:** An outside tester (a model), on real processes at d131133.

**How it showed:** One changed bit in the last segment cut the log there. The replica voted without ten sales.

**Cause:** Only the mark told damage from a torn write, and `vouch` read the log without one, even if one was there.

**Fix:** `vouch` heeds any mark of that life, also a copy, and a rejoin keeps the old mark beside the files that it sets
aside. Unless the replica's own mark is in place, it reads every block for remains of later writes, and counts the
segment files. A broken last write cannot be told from a torn one, so it refuses that too, and `--accept-loss` is the
way out when no majority is left otherwise. `dump-log` without `--marks` makes the same search. Cost: both read the
whole log, and a torn write on a machine that has also lost its mark needs the flag. A last write that is gone without
trace, with no mark left, looks like an older directory, and rests on the operator's word.

**Test:** `Vouch.RefusesAChangedBitAnywhereInTheLog` and its neighbours in tests/host/storage/mark_test.cpp;
`a_changed_bit_in_the_last_segment_is_refused` in tests/system/scenarios/vouch_test.py.
