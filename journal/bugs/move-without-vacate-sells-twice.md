# A move without `vacate` sold a seat twice

**How it showed.** We knew of it, and had taken it out of a test. An outside tester (a model) showed it again: a copy of C was vouched for and sold with D and E, and the original then sold with A and B (script `votes-known-L5`).

**Cause.** A replica that was vouched for waited for nobody to record its stay.

**Fix.** Nothing on A, B or the old C has changed, so they must be able to go on. Only the first sale can be prevented.
A vouch for files without a mark of their own now gives `Proof::kMoved`, and that replica waits until every other place has recorded its stay. `vouch --vacated` lifts the wait. So does a vacated mark on the same machine.

Three witnesses, as after a reboot, were rejected: two old copies and the fourth replica would be a majority. A token that `vacate` prints and `vouch` demands would break every script that follows 0.3.0's runbook.
The cost is that a moved majority does not sell while another replica is down, until the operator adds the flag.

**Still open.** If a majority is moved without `vacate`, the old hosts are a majority by themselves. [No rule can prevent that](../lines-of-stays.md#a-majority-that-moves-without-vacate).

The script requires that first sale, so it cannot tell any more. The test has the same steps, but requires that the first sale waits for A and B.

**Test.** `scenarios.left_behind.a_move_without_vacate_loses_no_sale`. `a_move_of_a_majority_without_vacate_loses_no_sale` is expected to fail.
