# A stalled reader of standard error stopped the group

An outside tester (a model) found it, as `hosts-2-stalled-standard-error-stops-the-group`. With full pipes, every
replica froze at the next election, and SIGTERM did not end it.

**Cause.** The replica's thread wrote its own log lines.

**Fix.** Lines go through a queue of 1 MiB to a thread that nobody joins. A failing replica, and a broken invariant, end
the process within a second even if the message cannot be written. The cost: lines are dropped, and counted, when the
queue is full, and SIGKILL loses those that still wait.

**Test.** `scenarios.process.a_stalled_reader_of_the_log_holds_nothing_up` and
`a_replica_that_fails_ends_though_its_log_is_not_read`.
