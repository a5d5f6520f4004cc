# Slow syncs starved a gateway among thin clients

An outside tester (a model) found it in 0.3.0. Its script was `slow-syncs-starve-a-gateway-among-thin-clients`.

**How it showed.** With syncs of 200 ms and 1,000 lightly loaded clients, 95% of a gateway's 200 holds a second timed out.

**Cause.** The window grows with the use that bodies report, and a relay reported the mean of its clients. The gateway's window was too small for it to multicast, so the leader never heard of its need.

**Fix.** A client tells its relay its use only when more than a window waits behind it. The relay passes on the largest such figure while the group sheds nothing and its own queue is empty. Always passing on the largest was rejected, since in a rush of thin clients it would hold every window open. No message changed its layout.

**Test.** `sim.Seeds/WithRoom.SlowSyncsCostAGatewayAmongThinClientsNoCall`.
