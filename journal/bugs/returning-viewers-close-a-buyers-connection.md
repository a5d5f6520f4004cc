# Returning viewers closed a buyer's new connection

An outside tester (a model) gave the lead, and a developer (a model) showed it.

**How it showed.** Viewers held all of a gateway's connections. A buyer began a TLS handshake, 400 viewers that had been turned away came back, and the buyer was cut off.

**Cause.** At the limit there were only 256 places for connections that had shown no token yet, and the oldest makes way. Each buyer that gets in turns a viewer away, which then tries again every second.

**Fix.** Those places now grow with the limit, by a quarter of it: 2,756 by default, if descriptors and memory allow. A buyer is cut off only if that many later connections are open, and without a token, before its request arrives.
With round trips of 50 ms, that takes about 18,000 new connections a second.

Some such number must remain, since a buyer cannot be told from a viewer before its request. Closing a stream for each new connection was rejected, because peers without a token could then close all streams.

**Cost.** Up to 2,500 more connections, each within the manual's figure.

**Test.** `scenarios.tls.returning_viewers_leave_a_new_buyer_its_connection`.
