# The steps for lost copies left the group stopped, with no next step

An outside tester (a model) found it, with the script `last-3-lost-copies`.

**How it showed.** Three copies had each rejoined on a new disk, and were then lost. Every vouch for the originals succeeded, but no leader came, and `status` only said that their votes were withdrawn.

**Cause.** By the unmoved peers' logs, the majority of the votes was on the lost disks. The originals waited for those better logs, which nobody could elect.

**Fix.** `status` now says so, and names the peers to start empty. The originals then sell from where the move began, which is later than any backup from before it.

We rejected counting the originals' votes for the better log. A candidate would have to count voters that its own members have withdrawn, and that rule is what keeps an old disk from electing anyone.
We also rejected letting the originals pass over such a log by themselves, since the operator must first save the peers' files.

**Cost.** The sales since the move are lost with the majority of disks that had them, though the peers' directories still list the recent ones.

**Test.** `scenarios.unfinished_move.originals_whose_lost_copies_had_all_rejoined_sell_by_the_advised_steps`.
