# A group stayed down when each replica had another payload damaged

It was left over from [`disk-1`](damaged-majority-drops-its-votes.md), which an outside tester (a model) found.

**How it showed.** Each of three replicas found one wrong bit at its start, and went hollow. Each then waited for a snapshot from the others, for good.

**Cause.** A state with any damage was given up whole. And where the background pass found the damage instead, the first replica rejoined although nobody could give it a state.

**Fix.** A hollow replica that hears a majority, but no sound state for eight election timeouts, starts again on its own. Every read of it is checked, as in a large state whose damage no start has found.
If it comes upon the damage, it goes hollow and returns in the same way, and another replica answers meanwhile. No replica rejoins unless a peer has a state that is not known to be damaged.

| Option | Verdict |
|---|---|
| Never go hollow for what a start's check finds | No. With a sound peer at hand, a snapshot mends the replica |
| Fetch only the damaged file | No. Each replica checkpoints and compacts by itself, so no two have the same file |
| Fetch the damaged values | Not built. A damaged block does not say which keys it had, so two states must be brought to one index and merged |

**Still open.** Nothing mends the states, so no backup can be taken. A replica whose loading, applying or compaction meets the damage is of no use for long.
So the group still stays down if no state loads. In a small state that is likely, since a payload shares its block with what a start reads. Seed 2 of `run_runbooks.py --only damaged-states --with every-state-damaged` showed it.

**Test.** `scenarios.needed_votes.a_group_sells_if_each_replica_has_another_payload_damaged`. `replicas_that_each_have_another_payload_damaged_mend_each_other` is expected to fail.
