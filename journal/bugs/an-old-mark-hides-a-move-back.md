# An old mark hid a move back to an earlier host

**How it showed.** An outside tester (a model) moved C to a second host, and later copied it back and vouched, never with `vacate`. The copy sold with D and E, and the second host sold the same seat with A and B (script `copies-2`).
With no vouch at all, the copy took the first host's old proof, and did the same.

**Cause.** `vouch` and a start took any original mark of that life to mean that the files had never left the machine.

**Fix.** Each start puts a salt of its own in its frames, and part of it names the mark that it had, and that mark's count of writes. If a salt begins past the mark and names another, the files have run under another mark.
`vouch` then takes them for a copy. A start drops the proof, and writes the [move record](a-reboot-hides-a-move.md) before it moves the mark on.

To take every log that is longer than its mark for a copy was rejected, since a power cut under load leaves such logs. Our first fix took any new salt past the mark for a move.
A kill in the first write of a start leaves one too, so that fix could not take away a proof. The simulator's seed 400683 showed a third such log: its own run had trimmed the mark's frame. So the first frame is judged by the name alone. To record the salt in the mark was rejected, since 0.3.0 could then not read it.

The cost is that a salt has 28 random bits, not 64. A replica of 0.3.0 that is killed in the very first write of a start, and then upgraded, looks moved, and waits for all the others once.

**Test.** `scenarios.moved.a_copy_back_on_an_earlier_host_waits_for_all`, `a_start_before_the_vouch_does_not_hide_a_move_back` and `a_copy_back_on_an_earlier_host_does_not_take_its_old_proof`.
`storage.Marks.AKillInTheFirstWriteOfAStartKeepsTheProof` has the other side.
