# A pool of 2,000 TLS connections lost half of them

An outside tester (a model) found it in 0.3.0. Its script was `gateway-8`.

**How it showed.** A caller that needed over a second for its first 1,024 handshakes had 975 closed.

**Cause.** A handshake was closed after 1 s if another waited. Being slow was taken for having stalled.

**Fix.** The oldest is closed only if none has finished for 1 s, or one that began 3 s after it has. The second rule keeps a stalled crowd from hiding behind a trickle of sound handshakes.
A first version went by the time of beginning alone, and failed its test on a busy machine: turns go to the newest first, so a caller that works in order seemed to overtake itself. The other must now have connected later too.

**Test.** `scenarios.crowds.a_pool_may_work_through_its_handshakes_in_turn`. `test_stalled_handshakes` still shows the other side.
