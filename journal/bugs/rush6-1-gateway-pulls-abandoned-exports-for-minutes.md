# A gateway went on fetching answers whose callers had left

`rush6-1-gateway-pulls-abandoned-exports-for-minutes`. An outside tester (a model) found it on real processes.

**How it showed.** Two callers retried an export of 4 MiB for 30 s. The gateway's link of 5 Mbit/s stayed full for two minutes more, and holds took 0.5 s.

**Cause.** Since dbebb4b6 a call outlives its deadline while its answer arrives. The deadline was all that ended a call whose HTTP caller had gone.

**Fix.** A call outlives its deadline only while `Request::abandoned` does not say that nobody waits. The gateway says so once the caller has closed its side,
or all callers have where they share a read: a seat map, or a page for streams. A manifest is read for the cache, once in each thread, and so goes on.

**Cost.** TCP does not tell a caller that has gone from one that has only closed its own side. So the read still gets its 5 s, and a caller of the
second kind gets no more than that, as in the earlier releases.

**Tests.** `scenarios.overload.an_export_that_its_caller_has_left_is_given_up`. It now counts the bytes until the link is idle, where it slept for 7 s.
