# Two copies that were left behind witness for each other

This is still open.

**How it showed.** An outside tester (a model) moved C and D without `vacate`, and they kept their addresses. All five ran. The new C and D then sold with E, and stopped. A, B and both old copies sold the same seat (script `copies-3`).

**Cause, by reading.** An old copy learns that its proof is stale, but then counts as any replica without a proof. `Stays::learn` outbids the later stay, and `Node::on_inquiry` still testifies. So each old copy has three witnesses: A, B and the other.

**Fix left to try.** A replica that learns of a later stay of its own records that in its log, and is no witness until it has caught up, also after a restart. Nor may it testify before enough peers have answered about its stay. This must still let a group sell after all five have rebooted.

**Test.** `scenarios.moved.two_copies_that_were_left_behind_do_not_witness_for_each_other` is expected to fail.
