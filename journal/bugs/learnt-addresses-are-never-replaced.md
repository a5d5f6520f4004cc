# A gateway kept to the first addresses that it had learnt

`learnt-addresses-are-never-replaced`. It was suspected from the code. A developer (a model) showed it on real processes.

**How it showed.** A gateway's cluster file lacked a group, whose addresses it had from group 0. The group was renumbered. Every call for its events timed out.

**Cause.** A client kept the first names that it was given for a group, so that an older word could not replace a newer one.

**Fix.** Group 0's word replaces them, since every leader tells group 0 when its names change. A client asks it whenever a group is silent. A replica's mover likewise takes the names in its own group's log.
While group 0 is down, a client keeps the names that it has.

**Tests.** `scenarios.moves.a_gateway_follows_a_group_which_its_file_lacks_to_new_addresses`.
