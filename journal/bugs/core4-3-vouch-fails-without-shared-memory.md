# `vouch` failed without shared memory

`core4-3-vouch-fails-without-shared-memory`. An outside tester (a model) found it on real processes.

**How it showed.** Where `/dev/shm` could not be written, replicas served, but no moved group could be vouched for.

**Cause.** `vouch` refused to do anything unless it could also keep its word in memory.

**Fix.** It writes the mark all the same, and warns that the replica will still wait for most of the others.

**Test.** `scenarios.rollback.a_machine_without_shared_memory_says_so_and_serves`.
