# A host with an older file denied an event that exists

`backup6-4-gateway-with-older-file-denies-an-existing-event`. An outside tester (a model) found it on real processes.

**How it showed.** An event was created in a new group. A gateway whose file lacked that group listed the event, but gave `unknown_event` for its orders.

**Cause.** The client refused, without asking anyone, every call for an event whose birthplace it had no addresses for.

**Fix.** It searches as it does for an event that has moved. Each new leader gives group 0 its addresses, which is one more entry. The client refuses only if group 0, asked after
the call was made, says that the cluster has never had that group. A first version refused whenever group 0 had no addresses, which denied the events of a group that had yet to reach it.

A made-up ID of no group now costs a question to each group, and times out while group 0 is down.

**Tests.** In `scenarios.moves`, `a_host_finds_an_event_born_in_a_group_which_its_file_lacks` and `a_host_does_not_deny_an_event_whose_group_has_yet_to_reach_group_0`.
Two tests of the client used such an ID as their request that cannot be sent, and now use the group's own scope. One of the gateway required the 404, and now requires the first answer.
