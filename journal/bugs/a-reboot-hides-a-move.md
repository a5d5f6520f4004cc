# A reboot hid a move from the next vouch

**How it showed.** An outside tester (a model) copied C without `vacate`, vouched, rebooted the new machine and vouched again. The copy sold with D and E, and the original sold the same seat with A and B (script `copies-1`).

**Cause.** Only the proof in memory recorded the move. The second vouch found the mark that the first had written, and took the files for ones that had never moved.

**Fix.** `vouch` writes a move record beside the mark, before it writes the mark. The replica deletes the record when it has caught up, and so does `vouch --vacated`.
A record in the data directory was rejected, since it is lost when the operator copies again. One inside the mark would have to be rewritten beside the running log.
The cost is that such a copy waits for all the others, as after its first vouch.

**Test.** `scenarios.moved.a_move_outlasts_a_reboot_until_the_copy_has_caught_up`.
