# A host with an older file denied an event that exists (open)

`backup6-4-gateway-with-older-file-denies-an-existing-event`. An outside tester (a model) found it on real processes.

**How it showed.** An event was created in a new group. A gateway whose file lacked that group listed the event, but gave `unknown_event` for its orders.

**Cause.** The client refuses, without asking anyone, every call for an event whose birthplace it has no addresses for.

**Tried.** Each new leader gave group 0 its addresses, and the client searched as it does for an event that has moved. The finder's script passed, and so did 20,000 seeds of moves.
But an ID of no group is then no longer rejected at once, which two tests of the client and one of the gateway require. There was no time to replace those and have that checked, so it was left out.

**Tests.** `scenarios.moves.a_host_finds_an_event_born_in_a_group_which_its_file_lacks`, which is expected to fail.
