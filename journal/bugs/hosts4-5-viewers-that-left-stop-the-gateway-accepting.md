# Viewers that had left stopped the gateway from accepting

`hosts4-5-viewers-that-left-stop-the-gateway-accepting`

**Found by.** An outside tester (a model), in this release's own fixes.

**How it showed.** While their group was silent, 800 viewers reconnected, and `/healthz` waited 4 s.

**Cause.** Their places were free, but accepting went by a count that fell only when the feed let go of them.

**Fix.** Accepting goes by the sockets that are open. Only stopping waits for the handlers.

**Test.** `scenarios.web_host.viewers_that_left_a_silent_group_keep_nobody_out`.
