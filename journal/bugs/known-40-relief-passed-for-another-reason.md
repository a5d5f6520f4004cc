# A test of relief may have passed for another reason

Known issue 40. [An earlier note](../full-queues.md) suspected that `Crowding.AFollowerGetsReliefFromManyClients` passed only because its follower was kept out.

**Finding.** That no longer holds. The test now also asserts, for 2 s more, that the follower stays within 100 ms of the commit, keeps some payloads but
under an eighth of them, and that the p99 stays under 20 ms. It passes with no change to the product.
