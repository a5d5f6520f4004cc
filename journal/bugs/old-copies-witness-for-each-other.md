# Two copies that were left behind witnessed for each other

**How it showed.** An outside tester (a model) moved C and D without `vacate`, and they kept their addresses. All five ran. The new C and D then sold with E, and stopped. A, B and both old copies sold the same seat (script `copies-3`).

**Cause.** An old copy that learnt of a later stay became an ordinary replica without a proof. It outbid that stay, and testified. If its host had rebooted it did not even learn, since its clock outbid the stay at once.
So each old copy had three witnesses: A, B and the other.

**Fix.** A move begins a new [line of stays](../lines-of-stays.md), which no start can outbid, and a word from an earlier line counts for nothing. That page has the options and the costs.

**Test.** `scenarios.moved.two_copies_that_were_left_behind_do_not_witness_for_each_other`, and `sim.Seeds/LeftBehind.*`.
