# A process that was refused memory aborted in silence

`hosts5-7-out-of-memory-aborts-in-silence`. An outside tester (a model) found it on real processes.

**How it showed.** Under a limit on its address space a replica or gateway died of SIGABRT, with no line.

**Cause.** mimalloc's `new` aborts, so no exception reached the handler that tells of failures.

**Fix.** mimalloc's own hook for errors ends the process with 1 and a message. `std::set_new_handler` was tried first, but Debian's build of mimalloc never
calls it.

**Tests.** `scenarios.process.a_process_that_is_refused_memory_says_so`.
