# A damaged replica gave up its vote while a peer only seemed ready

**How it showed.** An outside tester (a model) had a peer return from a reboot in a group of three. The damaged replica rejoined while that peer still needed it as a witness, and nothing was ever answered (script `core-2`).

**Cause.** Four places each inferred whether a peer could vote, and this one forgot probation.

**Fix.** Each replica works out one `Readiness`, and publishes it. A damaged one leaves only while all others are ready, and none with a lower number is damaged. A status has three more bytes.

**Test.** `scenarios.readiness.a_damaged_replica_keeps_its_vote_while_a_peer_waits_for_witnesses`.
