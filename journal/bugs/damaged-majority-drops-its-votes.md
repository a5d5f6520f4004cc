# Three replicas with one flipped bit each gave up their votes together

**How it showed.** An outside tester (a model) damaged a different payload on three replicas, and erased a fourth. Their rewrites met the damage within a millisecond, all three rejoined, and no tool brought the group back (script `disk-1`).

**Cause.** Only damage that a copy or the background pass met waited for the others. A compaction, a request or a start rejoined at once.

**Fix.** A vote needs only the log. So any such damage now restarts the replica hollow, behind a backend that hides the bad files until a snapshot replaces them. It rejoins only if all the others are ready.

Sending the rewrite's errors to the background check was rejected, since an export or a restart of all would do the same harm. So was waiting hollow to rejoin in turn: members do not change without a majority of whole states.
The cost is up to 2.5 s more before a rejoin in a group of five, and 5 s before the snapshot.

Two cases were left at first: [a state that cannot be opened](unopenable-state-costs-a-vote.md), and [damage on every replica](every-state-is-damaged.md).

**Test.** `scenarios.readiness.a_majority_that_meets_damage_in_an_erasure_recovers` and `..._at_its_start_recovers`.
