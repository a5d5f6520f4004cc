# After a call-off, two groups sold one event

Found by an outside reviewer (a model), in 0.4.0.

**Steps.** Move group 0's replicas by the runbook. Move an event to group 1. Call the first move off with `vouch --accept-loss`.
Group 0 goes back to files in which the event is its own, and group 1 keeps it too. Both sold seat 7 as `ord_2`, and `status` exited with 0.

**Cause.** `--accept-loss` takes one group back in time. Only `restore` settles events between groups.

| Option | Verdict |
|---|---|
| Refuse every call-off in a cluster of several groups | It stops a group whose copies never ran, and sends the operator to "copy the originals again", which has no guard at all |
| Compare the files' checkpoint with the other groups | The checkpoint is older than the log, so it refuses moves that the files do have |
| Replay the log offline, and compare that state | Exact, and it would see a forgotten creation too. `recover` needs the same, and replaces `vouch`, so it is to be written once, there |
| Ask the other groups for their arrivals | Chosen. Each group records from where an event came, and the log time at which it stopped there. One that stopped after the files' last entry is an event that the files still hold |

The check runs for every `--accept-loss`, since a short log goes back in time just as a call-off does. A silent group refuses the vouch, unless the operator says that it has been stopped all along.
Without that word, a move of a whole cluster could never be called off, because no group could start first.

**What it costs.** A replica that was behind when an event left is refused with `--accept-loss`, even if a peer with the move would have been elected.

**A hole in the first version.** An outside tester (a model) moved the event from 0 to 1 to 2, and retired group 1. No group that answered had an arrival from 0. Now a later arrival from any group that is not asked refuses too.

**What stays open** is known issue 75: an event that came to the copies ends in no group, since a group lists no departures. Group 0 also forgets the events that its copies created elsewhere, and a group that the cluster file lacks is not asked.

`called_off_events_test.py` has the story, its control, the silent group, and the expected failure.
