# Two old hosts that run 0.3.0 sold a seat twice

An outside tester (a model) found it, with the script `hosts-6`.

**How it showed.** In format 4, C and D moved without `vacate`, and their copies sold a seat with E. The old hosts started with 0.3.0, and sold it again with A and B.

**Cause.** 0.3.0 knows no [lines of stays](../lines-of-stays.md). It outbids its successor's stay by one, which puts it in the successor's line, so A and B counted it.
A moved replica that goes back to 0.3.0 and reboots tells just such a stay, and that must work until the switch.

**Fix.** The two need something that differs, that 0.3.0 stores and shows, and that it cannot have learnt from a peer. So the files that begin a line keep its *deed*, an extra entry among their stays.
This release neither tells nor learns a deed. 0.3.0 tells its whole list, so a replica that went back shows the deed, and an old copy has none.
A replica drops the questions, answers and testimony of a peer of 0.3.0 that lacks it, and logs why. From format 4 on, 0.3.0 neither votes nor acknowledges without answers: three, once it has heard of the line, and otherwise two.
An old copy that has outbid under 0.3.0 and is then upgraded finds its own line without a deed, and stays behind.

| Rejected | Why |
|---|---|
| Act from the switch on | There is nothing to do then, since a group of format 5 ignores 0.3.0 |
| Refuse every peer of 0.3.0 whose line is above zero | A moved replica could not go back |
| Tell the old copy nothing of the line | It learns it from any peer of 0.3.0, such as an old copy that was left later |
| A new incarnation for each move | It takes a leader, and the copy could not vote until all had that entry |

**Cost.** About 25 bytes in a moved replica's vote record, and one in each question and answer about stays. A peer of 0.3.0 drops that byte if it passes a message on, so a moved replica must reach its peers of this release by another way.
An old copy of 0.3.0 does not rejoin until it is upgraded or emptied.

**What is left** needs more of 0.3.0 than the old hosts' program, and ends with the switch.

- If two of the other replicas run 0.3.0 too, they and the second old copy give the three answers. No message of this release is needed, so no rule of it can help.
- A successor that goes back to 0.3.0 tells its deed. A peer of 0.3.0 keeps it, and can pass it to the old copy, which then holds the same list as the successor.
- In format 3, 0.3.0 reads no stays, so it can show no deed. Let a successor go back before A and B have seen it acknowledge anything new. It then sends them what its old copy would, so to refuse the one is to refuse the other.

**Why no guard refuses the rest.** Files that 0.3.0 wrote last have no end block until `vacate` adds one. So if the old host ran 0.3.0 at the move and `vacate` was skipped, `vouch` already refuses the copy, unless its mark came along.
That leaves old hosts that ran this release, and are taken back to 0.3.0 after the move. Neither `vouch` nor the copies can see that coming, so a guard would have to refuse every move before the switch that cannot prove `vacate`.
But a script that follows 0.3.0's manual copies first, and gives the copies and their peers [the very same bytes](../lines-of-stays.md#a-majority-that-moves-without-vacate) as a move without `vacate`. To refuse the one is to refuse the other, also if the guard acts only beside peers of 0.3.0.
The remedy would be `--vacated`, which begins no line, so one wrong word would also free the old hosts that do run this release. `scenarios.previous_moves.its_log_gets_no_plain_vouch_if_vacate_was_skipped` pins the refusal that there is.

**Tests.** In `scenarios.previous_hosts`: `two_old_hosts_of_the_previous_release_stay_behind` and `moved_replicas_go_back_to_the_previous_release_and_reboot`.
Three are expected to fail, one for each form that is left: `old_hosts_stay_behind_beside_two_peers_of_the_previous_release`, `old_hosts_stay_behind_after_their_copies_have_gone_back` and `old_hosts_of_the_previous_release_stay_behind_in_format_3`.
With one peer of 0.3.0 and no copy that went back, the old hosts stayed behind.
`Stays.OfThePreviousReleaseCountOnlyWithTheDeedOfTheirLine` has the rule.
