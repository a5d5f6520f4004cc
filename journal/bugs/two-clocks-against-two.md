# Four replicas sell nothing after a power cut, if two clocks are 2 s off

An outside tester (a model) found it in 0.3.0. Its script was `clock-4`.

**How it showed.** Every call timed out. Yet `status` showed a leader and four ready replicas, and each gave `/readyz` 200.

**Cause.** Nobody has a reckoning after a power cut, and either pair of clocks may be the wrong one. The leader said so only in its log.

**Fix.** From format 5, an entry may carry a doubt. After a second of such a split, the leader logs the earliest possible clock, and how far the latest is ahead of it. One of them is right.
A hold, a read of availability or an archiving is put off if the sale opens or closes within that doubt. It gets the unstored answer that a move gives, so its client asks again. No clock decides anything.
Holds age at the right rate by any clock, and the entry that ends the doubt is flagged, so that the leap to the later clock ages none. The log shows this, so a new leader knows too.

| Option | Verdict |
|---|---|
| Take either pair if they are within 5 s | No. That [opened a sale early and ended a hold](record5-1-two-clocks-under-5-s-ahead-decide-after-a-restart.md) |
| Take the middle | No. It is sure to be within 1 s only if the pairs are under 2 s apart, and could expire a hold before its `expires_at` |
| Go on however far apart they are | No. Every answer and order carries the time |

The cost is that those times may be up to 5 s early meanwhile, where the group used to answer nothing. Calls that are put off are [sent again after a pause](put-off-holds-flood-the-group.md).

Clocks that are further apart still stop the group, since no time is near both. Its replicas are then not ready, and `status`, `/readyz` and `/v1/cluster` say why.

While the simulated operator was by mistake not setting the clocks, seed 9 of `--clocks` showed a needless stop. A leader could not tell two clocks apart, while its follower heard a third. Such a leader now hands over.

**Test.** `scenarios.wrong_clocks.four_whose_clocks_...` (three), `service.TimeInDoubt`, and `sim.Seeds/WrongClocks.TwoOfFour...` (two) and `ThatOnlyTheLeaderCannotTellApartMakeItHandOver`.
