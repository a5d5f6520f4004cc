# Old hosts kept a moved minority from rejoining

**How it showed.** An outside tester (a model) started two old hosts before their successors, which stayed learners at index 0. One crash then stopped the group (script `votes-14`).

**Cause.** Of two senders for one place, the roster kept the first that it had heard, unless `replace` had recorded the move.

**Fix.** Unless one of them knows newer members, the name that the place has in this host's file wins. Logging each change of the file was rejected, since hosts' files may rightly differ. It costs nothing.

**Test.** `scenarios.left_behind.a_moved_minority_rejoins_while_its_old_hosts_run`.
