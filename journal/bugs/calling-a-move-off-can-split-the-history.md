# Calling a move off stopped the group as diverged

An outside tester (a model) found it, with the script `last-1`.

**How it showed.** A majority's copies elected a leader and sold nothing. After the advised second `vouch --vacated`, every replica stopped as diverged in 7 runs of 30. No sale was lost. 0.3.0 diverges too, in 5 of 12.

**Cause.** The copies had logged entries, so the originals were old disks. The manual and `status` advised a vouch for them all the same, and `vouch` took it.
Being a majority, the originals then elected one of their own, which overwrote what the unmoved peers had committed.

**Fix.** Files that have heard of a later line cannot tell whether its copy has sold. So `vouch` refuses them without `--accept-loss`, and like `status` advises moving the copy back.
If the operator does overrule the copies, the originals wait for all their peers, and help to elect no log that is worse than that of a voter that they have heard. So the group keeps whatever any of its disks has.
Our first rule left out a peer that could not vote yet, or had been silent for 5 s. A tester (a model) rebooted and stalled the only holder of a sale, and the seat sold again (script `hosts-12`). Now no timer ends that wait, and `status` names the peer.
It also went by the originals' members, and so left out a peer that the copies had admitted with a new disk (script `hosts-14`). Now a peer counts if its own log gives it a vote.
Our first runbook also skipped the start at which the originals learn of the later line, which a vouch cannot overrule before (script `hosts-13`).

Another tester (a model) called a move off in format 3, beside two peers of 0.3.0 (script `last-1-calling-a-move-off-beside-0.3.0`). Those keep no stays, so nobody told the originals of their successors, and a seat sold twice.
Now moved files always follow the rule for elections in format 3. We did not extend it to every vouch, since a vouch exists to end waits. `scenarios.previous_hosts.a_move_that_is_called_off_late_keeps_the_sale_of_a_peer_without_stays` runs the steps, and `Stays.MovedFilesMayOverrule...` has the rule.
The wait for a better log was also reported as one for news of the move, with advice to restart (script `last-5`). It now has its own words, in `Waits.OfACopyThatAllKnowOfAreForABetterLog`.

A copy that has only heard of a later stay in its own line still needs no `--accept-loss`. Its original has booted, and the witnesses cover whatever that did.
We rejected making every peer a required witness, since one that has lost its disk would block the group for good.

**Cost.** The second vouch takes `--accept-loss` even if the copies sold nothing, since nothing on this host shows that.

Three more forms have files of their own: [a restart](a-restart-forgets-an-overruling.md), [originals that no peer can tell](no-peer-can-tell-the-originals.md), and [copies that had all rejoined](originals-of-rejoined-copies-get-no-advice.md).

**Tests.** In `scenarios.unfinished_move`: `originals_that_were_left_behind_get_no_vouch_but_take_the_copies_files` and `originals_that_overrule_their_copies_keep_what_one_peer_has`.
Without the rule for elections, the second fails only if the peer that lacks the sale stands first. So `Stays.AVouchThatOverrulesASuccessorElectsNoWorseLogThanAPeers` has that rule.
