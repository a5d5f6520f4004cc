# A leader that handed over during a move erased nothing again

`operator3-8-leader-deposed-during-a-move-never-erases-again`. An outside tester (a model) found it on real processes.

**How it showed.** Erased payloads of any event stayed in a former leader's state without end.

**Cause.** Its mover stopped with a visit under way. The visit's end lay in a mailbox that nobody emptied, and held a view of the state, which keeps files from being rewritten.

**Fix.** Every replica now runs a mover all the time, as [another fix](moves-5-one-cut-path-leaves-an-event-frozen.md) needed, so that mailbox is always emptied.

**Tests.** `Moving.AVisitThatOutlastsTheLeadIsNotLeftLying` holds the apply thread while the replica loses the lead, and checks that the mailbox is still emptied. It moves no event, and looks at no file.
The finder's script passed once after the fix.
