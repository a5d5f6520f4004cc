# When the quorum needs a replica that lags

## The problem

The independent check cut off two followers for 3 s, then cut the power of the other three and brought
two of them back. Four voters were connected, and the first answer took 4.2 s. No answer was wrong.

| Time lost | Cause |
|---|---|
| 2.9 s | The restarted pair offered nothing from before their checkpoints, so the others fetched snapshots, though they were only 3,560 entries behind |
| 1.3 s | The commit index is not stored, so 2,560 entries after the checkpoint counted as uncommitted. They came by repair, with their payloads, and each leader gave up after 1.5 s with "nothing commits". A new term drops the window |

## What was done (870f2a8)

- Recovery also loads the entries before the checkpoint that the log still holds, and the usual code
  serves them from memory. Alone, that is at most one segment.
- So a replica puts off its trim while a peer's commit lies between the last trim and the checkpoint,
  until the log is three quarters full. With no lagging peer nothing changes.
- A leader counts a rise in what a quorum has matched as progress.
- A keeper fetches an earlier term's payloads only if a replier asks for them.

Both new scripts in `tests/sim/transfer_test.cpp` fail on the code before it.

## Rejected

**No stepping down while a voter catches up.** A leader that reaches only one good follower and one
slow one would then keep its role from a replica that reaches a whole quorum.

That left the followers that were past their peers' memory too. [Hollow replicas](hollow-replicas.md)
deal with those.
