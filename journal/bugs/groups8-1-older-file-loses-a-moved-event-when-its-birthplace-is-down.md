# A host with an older file lost a moved event while its birthplace was down

`groups8-1-older-file-loses-a-moved-event-when-its-birthplace-is-down`. An outside tester (a model) found it on real processes.

**How it showed.** An event moved from group 1 to a new group 2, and group 1 went down. Every call from a host whose file lacked group 2 timed out.

**Cause.** Group 0 had had no part in the move, so it named the birthplace, and gave only that group's addresses.

**Fix.** It also gives those of the group that its catalogue names. The client's next search asks that one too.

**Tests.** `scenarios.moves.a_host_finds_an_event_in_a_group_which_its_file_lacks_while_its_birthplace_is_down`.
