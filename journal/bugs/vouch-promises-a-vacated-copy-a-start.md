# `vouch` told a vacated copy that it would catch up

An outside tester (a model) found it while trying the fixes for 0.4.0.

**How it showed.** Beside a leader, `vouch` advised starting the replica, and with `--vacated` it reported a success. The start was then refused.

**Cause.** `vouch` answered from the peers' statuses before it had looked at the mark.

**Fix.** It refuses in the start's own words, which name the mark to delete, and changes nothing. To lift the vacation itself would let a slip bring an old host back.

**Test.** `scenarios.unfinished_move.a_vacated_copy_beside_a_leader_is_told_how_it_can_start`.
