# Followers cancelled a move whose last round was slow

A reviewer (a model) found it by reading.

**How it showed.** On a thin link the last round took over 1.5 s. The followers took the leader for stuck, and cancelled the attempt, five times over. The event paused each time and never moved.

**Cause.** A follower sees only how long the event has been frozen.

**Fix.** For the first 5 s it asks the target to cancel only if no piece has come for a second. Later the target would refuse the event anyway. The cost is that such an event pauses once for up to 5 s.

**Tests.** `ThinMoveScripts.FollowersLeaveASlowLastRoundAlone`.
