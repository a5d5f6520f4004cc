# A new group's names took addresses from running replicas

`far8-1-new-groups-names-stop-the-running-groups`. An outside tester (a model) found it on real processes, in the fix of
[operator7-5](operator7-5-slow-neighbour-name-stops-a-restart.md).

**How it showed.** `add-group` with new names on the same port made each running replica with several addresses keep to one. Group 0 was silent for 10 s with a
slow name server, and had an election with a quick one.

**Cause.** A name that was still being looked up counted as a neighbour's, also for a replica that already had every address.

**Fix.** That rule is gone. The kernel says at the start whether the port is taken.

**Tests.** `scenarios.names.a_new_groups_slow_name_takes_no_address`.
