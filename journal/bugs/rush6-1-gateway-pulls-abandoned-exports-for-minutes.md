# A gateway goes on fetching answers whose callers have left (open)

`rush6-1-gateway-pulls-abandoned-exports-for-minutes`. An outside tester (a model) found it on real processes.

**How it showed.** Two callers retried an export of 4 MiB for 30 s. The gateway's link of 5 Mbit/s stayed full for two minutes more, and holds took 0.5 s.

**Cause.** Since dbebb4b6 a call outlives its deadline while its answer arrives. The deadline was all that ended a call whose HTTP caller had gone.

**Fix.** None was tried. The library needs a way to end a read early, and the gateway must learn that the caller has gone, which TCP does not tell from a caller
that has only closed its own side. The fix that caused this stays, since without it such an export never arrives.

**Tests.** `scenarios.overload.an_export_that_its_caller_has_left_is_given_up`, which is expected to fail.
