# A state that could not be opened cost a needed vote

It was left over from [`disk-1`](damaged-majority-drops-its-votes.md), which an outside tester (a model) found.

**How it showed.** With one replica of three down, another started with a flipped bit in its manifest. It rejoined at once, and the group had one voter. In a small state a payload shares its block with the checkpoint's record, so one bit there did the same.

**Cause.** A log goes on from its checkpoint's index, term, chain and members, and only RocksDB had those.

**Fix.** Each checkpoint, install and start copies that record to `state/checkpoint`, before the log is trimmed for it. A replica with a damaged state no longer opens it at all. It reads its log from the copy and goes on hollow.
Before the first checkpoint, the log's first entry serves. A manifest that breaks off, and so opens a state from before the log, now counts as damage to the state too.

Putting the record in the log was rejected: 0.3.0 refuses a longer vote record, so the fix would have waited for the switch. The cost is one small file and two syncs for each checkpoint, off the path of a sale.
A replica still rejoins at once if the copy is gone too, as with a deleted `state/`, or if 0.3.0 ran last on a state that cannot be opened.

**Test.** In `scenarios.needed_votes`: `a_state_that_cannot_be_opened_keeps_a_needed_vote`, `a_state_without_its_tables_keeps_a_needed_vote` and `damage_before_the_first_checkpoint_costs_no_needed_vote`.
