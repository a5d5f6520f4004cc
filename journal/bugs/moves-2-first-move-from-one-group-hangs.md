# A first move to a group that the source's file lacked never ended

`moves-2-first-move-from-one-group-hangs`. An outside tester (a model) found it on real processes.

**How it showed.** `event move` printed nothing and never returned, in a cluster that began with one group.

**Cause.** A leader whose file had one group started no mover, and only a mover undoes a move.

**Fix.** Every replica runs a mover, whatever its file says. It costs an idle replica a thread, and ten looks a second at its state. A follower's has no socket until it needs one.

**Tests.** `scenarios.moves.a_first_move_to_a_group_that_the_sources_file_lacks_is_undone`.
