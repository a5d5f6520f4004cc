# A pool of 2,000 TLS connections lost half of them

An outside tester (a model) found it in 0.3.0. Its script was `gateway-8`.

**How it showed.** A caller that needed over a second for its first 1,024 handshakes had 975 closed.

**Cause.** A handshake was closed after 1 s if another waited. Being slow was taken for having stalled.

**Fix.** The oldest is closed only if, for 1 s, none has finished that had connected before all the others.
Letting any finish count [locked buyers out](stalled-handshakes-hide-behind-buyers.md). Another rule closed a handshake which a much later one had overtaken. It failed the test on a busy machine, in two forms: turns go to the newest first, and a caller that is preempted can finish a new handshake at once. It was removed.

That rule has since been [replaced](tls-handshakes-no-longer-take-turns.md).

**Test.** `scenarios.tls.a_pool_may_send_all_its_hellos_before_it_finishes_any`.
