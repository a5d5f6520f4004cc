# An amendment was "not done" and changed the prices

`clients-2-amend-is-not-done-yet-takes-effect`

**Found by.** An outside tester (a model), at d131133.

**How it showed.** A key that had renamed an event was used for an amendment. It got `id_reused` and `not_done`, and the price changed.

**Cause.** A key stood for one ID in the event's log and another in the catalogue's, and neither knew of the other.

**Fix.** Every keyed correction goes to the event's log first, a rename too, and that step logs the second as its payload. So one log decides what a key stands for. `client::Operation` gives the outcome of all the steps, and the gateway and the command line only print it. A new field in `Amend` was rejected, since it would part a plain amendment from its retry by an older program. A retry from before the upgrade is still matched, by sending its earlier form under the ID that is known to be used. One that the upgrade's stop cut between its two steps gets `id_reused` and `unknown`; repeating it under a new key is harmless. The cost is that a rename needs the event's group as well as group 0.

**Test.** `scenarios.answers.a_key_stands_for_one_correction`. `old_data.OldData.AnAmendmentOfTwoStepsIsRepeated`.
