# Group 0 replaced a group's addresses with those of its own older file

`groups10-4-group-0s-stale-names-replace-right-ones`. An outside tester (a model) found it on real processes. [An earlier fix](learnt-addresses-are-never-replaced.md) made it reach running gateways.

**How it showed.** Group 2 was renumbered, and a move to it was ordered before group 0's host had the new file. Hosts whose file lacked group 2 then took the old addresses, and timed out.

**Cause.** A move's first step stored the target's names from the source's file, over those that the target had told.

**Fix.** In group 0 it stores them only if there are none.

**Tests.** `scenarios.moves.group_0_keeps_the_addresses_that_a_group_told_it_over_those_of_its_file`.
