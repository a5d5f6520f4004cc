# `vouch` said that a withdrawn vote would count

An outside tester (a model) found it. Its script is `votes-9`.

**How it showed.** After `replace`, a vouch for the old machine succeeded, and the group still answered nothing.

**Cause.** It asked only the replica's own files, which never get their own removal.

**Fix.** It also takes the newest members that a peer has committed, or that the peer with the best log has. Taking any peer's would let a tail that is about to be overwritten block the runbook.

**Test.** `scenarios.whose_vote.a_replaced_replica_is_refused`.
