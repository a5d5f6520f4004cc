# A target that restarted in mid-copy ran old keys again

An outside tester (a model) found it, in [the nineteenth check](../independent-check-19.md). No release had it.

**How it showed.** 16 s after the switch to format 4, a retried hold got a second hold. The replica that answered then stopped as diverged, and later another did.
Both had restarted from a checkpoint that they took while the event was arriving. The other three had replayed the whole move from their logs.
When all of a target's replicas restart in mid-copy, they agree on the second hold, and nothing stops them.

**Cause.** Memory has two facts about an event's results from before the switch: that it has rows of keys, and which strands are filed under their whole client.
A copy notes both as its pairs arrive, and a start works them out again for each listed event. But a copy is listed only at its first newcomers, which come after those pairs.
So a start in between forgot what had arrived, until a start from a later checkpoint.

| Option | Verdict |
|---|---|
| List a copy at its first pair | No. It changes the stored state before the switch, and misses checkpoints that 0.2.0 wrote |
| Search the store when the first newcomers arrive | No. It would walk all the event's clients on the apply thread |
| **A start also loads each event that is moving** | Chosen |

**A wrong guess.** Our first test restarted after every pair, and passed without the fix, because its last restart mended the earlier ones.

**Test.** `Tenancy.ATargetThatRestartsAfterAnyPairKnowsEveryKindOfId` restarts once in each copy. Without the fix it fails at eight of the pairs.
