# A host with an older file lost an event that had moved back to its birthplace

`clients9-6-older-file-loses-an-event-that-moved-back-home`. An outside tester (a model) found it on real processes.

**How it showed.** An event went from group 1 to 0, to 2 and back to 1, and the empty group 2 went down. Every call from a host whose file had only group 0 timed out.

**Cause.** [An earlier fix](groups8-1-older-file-loses-a-moved-event-when-its-birthplace-is-down.md) had group 0 give the addresses of the group that its catalogue names, but not if that was the birthplace.

**Fix.** It gives them for every event that has moved.

**Tests.** `scenarios.moves.a_host_finds_an_event_that_went_back_to_a_birthplace_which_its_file_lacks`.
