# `vouch` was refused just after the others had started

A developer (a model) noted it.

**How it showed.** Three rebooted replicas were started, and `vouch` for a fourth said that they "can elect a leader". They never did.

**Cause.** A replica says that it [waits for witnesses](core4-2-vouch-counts-waiting-replicas-as-voters.md) only after two election timeouts.

**Fix.** While the others seem able to elect and have no leader, `vouch` keeps asking, for four timeouts. To count a replica that is still asking as no voter would have let
an old disk be vouched for just before the others elected.

**Test.** `scenarios.rollback.a_vouch_just_after_a_start_is_not_refused_for_replicas_that_will_wait`.
