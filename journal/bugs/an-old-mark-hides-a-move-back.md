# An old mark hid a move back to an earlier host

**How it showed.** An outside tester (a model) moved C to a second host, and later copied it back and vouched, never with `vacate`. The copy sold with D and E, and the second host sold the same seat with A and B (script `copies-2`).

**Cause.** `vouch` took any original mark of that life to mean that the files had never left the machine.

**Fix.** Each start puts a salt of its own in its frames. If a new salt begins past the mark, the files have run without this mark, and `vouch` takes them for a copy. A start moves the mark on, so one that finds the same writes the [move record](a-reboot-hides-a-move.md).

To take every log that is longer than its mark for a copy was rejected, since a power cut under load leaves such logs.
The cost is that a replica which was killed in the very first write of a start looks moved too. A vouch for it then needs all the others, or `--vacated`.

**Still open.** If the first host was neither vacated nor rebooted, and the copy starts there with no vouch, it inherits the old proof. It then shares the second host's stay, and either can sell without the other.
The fix left to try is to give a start no proof if `OpenedLog::ran_elsewhere` is set. A kill in a first write must not cost the proof, so the mark should first record each start's salt. That also lets the move record be written before the mark moves on; today a kill between the two loses it.

**Test.** `scenarios.moved.a_copy_back_on_an_earlier_host_waits_for_all` and `a_start_before_the_vouch_does_not_hide_a_move_back`. `a_copy_back_on_an_earlier_host_does_not_take_its_old_proof` is expected to fail.
