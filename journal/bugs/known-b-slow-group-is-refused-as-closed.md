# A slow group was refused new events as closed

Half of known bug b. An outside tester (a model) found it on real processes.

**How it showed.** With slow syncs, a creation in a named group gave `group_closed` for 50 s.

**Cause.** Before a creation the client gives each group a second to answer, and tells the catalogue to avoid the silent ones. That suits a free choice, but for a named group it is a refusal.

**Fix.** A named group gets 5 s. The cost is that the refusal of a group that is down takes that long. Another client's word that the group is slow can still come in between, and a retry then succeeds.

**Tests.** `scenarios.moves.a_slow_group_gets_an_event_that_names_it`.
