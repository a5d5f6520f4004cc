# An old host that had booted refused its replica's return

The runbooks' test found it, and the script is `runbook-1`.

**How it showed.** A replica left a host without `vacate`. That host booted, and later got the replica's newest files back. `vouch` refused them as "not the one that its mark saw", until `--accept-loss`.
The same met an operator who had tried to [call a move off](calling-a-move-off-can-split-the-history.md), and then moved the copies back.

**Cause.** The boot wrote a stay, and the mark followed it. A mark does not say what its frames held, so `vouch` had to take them for sales.

**Fix.** The writer records that. Until a start logs its first entry, it notes beside the mark where the log ended before, and where it ends now.
If the mark is at the second, and the log has gone on under another mark from the first, `vouch` holds it only to the first. A host that has logged an entry since still refuses.
The note needs no sync, since one that is stale or lost only brings the refusal back. A note that is deleted before the first entry would have added a sync to every start's first acknowledgement.

**Cost.** One more file beside the mark, and a write of 32 bytes to the page cache for each sync before a start's first entry. Such a vouch forgets the old host's votes, as one on any other host does.

**What stays refused.** A killed replica's mark may carry a frame that its log lacks. `vacate` puts that back. A copy from before `vacate` looks just like one that lacks a confirmed write.
A kill between the sync of a vote and that of the mark also leaves the note stale. A tester (a model) who killed such hosts at random in their first second met the refusal in 8 runs of 129. It loses nothing, and `--accept-loss` ends it. No fix was tried, and `vouch_takes_it_back_after_a_power_cut_of_that_host` is expected to fail.

**Tests.** In `scenarios.moved`: `vouch_takes_a_whole_copy_back_on_a_host_that_has_booted_meanwhile` and `vouch_refuses_a_copy_that_has_run_elsewhere_on_a_host_that_has_sold_meanwhile`.
