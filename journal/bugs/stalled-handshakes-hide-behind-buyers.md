# Stalled TLS handshakes locked buyers out

An outside tester (a model) found it while trying the fixes for 0.4.0.

**How it showed.** With 400 peers a second that stalled in their hello, 285 of 400 buyers had no answer in 3 s. 0.3.0 served all.

**Cause.** [The fix for pools](tls-pool-is-half-cut-off.md) let any handshake that finished protect all the others for a second.

**Fix.** Only a finish at the head of the line counts.

That rule has since been [replaced](tls-handshakes-no-longer-take-turns.md).

**Test.** `scenarios.tls.stalled_handshakes_hold_up_no_buyer`.
