# One cut path left an event frozen

`moves-5-one-cut-path-leaves-an-event-frozen`. An outside tester (a model) found it on real processes.

**How it showed.** The source's leader alone lost its path to the target as an event froze. The event sold nowhere for as long as the cut lasted, and `status` exited with 0.

**Cause.** Only the leader ran a mover, though any number are safe.

**Fix.** Followers run movers that only assist: after 1.5 s they settle a frozen event, or send a closed group's bequest. The cost is that a last piece which is over 1.5 s late
is cancelled, and the move begins again. A step's timeout now doubles while it goes unanswered. After 3 s the leader names the event and the group that it waits for, in its log and in `status`.

**Tests.** `MoveScripts.FollowersThawAnEventWhoseLeaderCannotReachTheTarget`, `FollowersSendTheBequestOfALeaderThatCannotReachTheHeir`, `AnEventThatStaysFrozenIsReportedUntilItSells`, and `scenarios.moves.a_retirement_that_cannot_end_shows_in_status_and_the_log`.
