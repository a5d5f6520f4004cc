# A target that restarted in mid-copy ran an old request again

An outside tester (a model) found it, with the script `library-6`.

**How it showed.** An ID on a strand had run in format 3, after a restore. Its event moved later, and the target's replicas restarted from a checkpoint in the middle of the copy. The retry then made a second hold.
If only some replicas restarted, they ran it alone and stopped as diverged. That explains the run in which three did.

**Cause.** Memory notes which IDs on a strand format 3 has filed. A start worked that out for each event that the store lists as having results, but a copy is listed only after those IDs have arrived.

**Fix.** A start loads the results of every event that the group has a record of, listed or not. It acts at once, and stores nothing new.
Listing a copy at its first pair was rejected: it changes the stored state before the switch, and misses the checkpoints that 0.3.0 wrote.

**Test.** `Tenancy.ATargetThatRestartsAfterAnyPairKnowsEveryKindOfId`. It restarts only once in each copy, since a later restart mends what an earlier one missed.
