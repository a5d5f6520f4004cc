# A restart in another time namespace ended every hold

An outside tester (a model) found it on real processes.

**How it showed.** All five replicas were started again with `CLOCK_BOOTTIME` an hour on, as CRIU or LXC can set it. A hold of 600 s was `expired` after 4 s.

**Cause.** The last look at the clocks, in `/dev/shm`, named no origin for its monotonic reading. The replicas took the hour for time that had passed, and the unchanged wall clocks for a step back.

**Fix.** Subtracting the namespace's offset was not tried. The looks are gone, and [no gap ages a hold](../holds-stand-still.md).

**Tests.** `a_start_in_a_time_namespace_that_is_an_hour_on_costs_a_hold_nothing`.
