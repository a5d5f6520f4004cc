# `vouch` as root locked the replica out

`core4-5-vouch-as-root-locks-the-replica-out`. An outside tester (a model) found it on real processes.

**How it showed.** Root ran the command that a waiting replica advised. It said that it had worked, and the replica could no longer start.

**Cause.** The new mark and the proof belonged to root.

**Fix.** Root is refused for another user's directory, and told whose it is. The advice names the user too.

**Test.** `server.ByHand.RootDoesNotVouchForAnotherUsersReplica`, which only root can run.
