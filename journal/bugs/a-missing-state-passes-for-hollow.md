# A copy without its state passed for a hollow replica

An outside tester (a model) found it by reading.

**How it would show.** A replica was once hollow, so its log starts at a foothold. Its directory is copied without `state/`. `vouch` takes it, though it may be the last to have had the orders before that foothold.

**Cause.** A log that starts at a foothold needs no checkpoint, and a missing state was opened as an empty one.

**Fix.** A hollow replica has a state, if only an empty one. So a foothold with no state at all makes a start rejoin and `vouch` refuse. `vouch` also leaves no empty state behind, which a second try would have accepted.

**Test.** `server.Vouch.TellsAHollowReplicaFromACopyThatLacksItsState`. It was not staged on real processes.
