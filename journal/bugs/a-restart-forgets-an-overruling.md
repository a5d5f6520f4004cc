# Originals forgot at a restart that they had overruled their copies

An outside tester (a model) found it, with the script `last-5-waiting-originals`.

**How it showed.** Originals were vouched for with `--accept-loss`, and waited for the one peer that had a sale. After a restart they elected one of their own without it, and the group stopped as diverged.

**Cause.** They [elect no log that is worse than a peer's](calling-a-move-off-can-split-the-history.md), but knew that only from a flag in memory. The first run began a line and kept its deed, so the second found no successor.

**Fix.** Such files store a *claim* in place of the deed, in the very write that begins their line, and exchange it for the deed once they have caught up. The rule holds while the deed is missing, so the flag is gone.
The claim is in the log. So it also outlasts a reboot, a second vouch and a further move.
We then saw that they knew a peer's log only from its status. A peer that stalled just after it had recorded their lines might have sent none to this run, so its answer now counts until a status comes.

| Rejected | Why |
|---|---|
| Apply the rule to all moved files, whose move record lasts already | An ordinary move would then wait for a leader that died with a longer log. And `--vacated` leaves no move record |
| Record it beside the mark | It would not travel with the files |

**Cost.** One more vote record when they have caught up. Release 0.3.0 keeps and shows a claim as it does a deed.

**Test.** `Stays.AnOverrulingOutlastsRestartsAndRebootsUntilItHasCaughtUp` and `Stays.AVouchThatOverrulesASuccessorHeedsAVoterThatHasOnlyAnswered`.
