# In format 3, one move without `vacate` sold a seat twice

An outside tester (a model) found it while trying the fixes for 0.4.0.

**How it showed.** The copy sold with two replicas at once, and its original sold the same seat with the other two.

**Cause.** Format 3 had got stays, but a vouch there still counted as no move, because earlier releases do not know that proof.

**Fix.** `vouch` records the move in every format. Before the pledge it leaves the proof that earlier releases know, and this release's start joins the two. The cost is that a replica which was moved, goes back to an earlier release and returns may rejoin, since that release forgets its line.

**Test.** `scenarios.moved.a_copy_waits_for_all_in_format_3_too`.
