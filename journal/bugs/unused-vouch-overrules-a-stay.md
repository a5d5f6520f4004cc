# A vouch overruled stays that began after it

**How it showed.** An outside tester (a model) vouched for C, ran its volume on a second host, and brought it back rolled back. It sold a sold seat (script `votes-known-L6`). A reviewer (a model) saw that even a used vouch overruled stays until the process ended.

**Cause.** A replica that was vouched for asked nobody about stays, and two classes each kept their own idea of when a vouch ends.

**Fix.** It asks two others before it begins its stay, as one with a proof does, and a later stay overturns the vouch. `Stays` alone holds the vouch, until the replica has caught up.
Comparing the time of the vouch with the stay's was rejected, since safety would rest on clocks. The cost is a round trip at the start, and a second vouch if the operator really means an old copy.

**Test.** `scenarios.left_behind.an_unused_vouch_gives_way_to_a_later_stay` and `protocol.Stays.AVouchStandsOnceTwoKnowOfNoLaterOneAndFallsIfAnyDoes`.
