# A neighbour's slow name stopped a restart on a shared port

`operator7-5-slow-neighbour-name-stops-a-restart`. An outside tester (a model) found it on real processes.

**How it showed.** A replica whose name had two addresses exited with 1, since the port was in use, if its neighbour's name took 400 ms to resolve.

**Cause.** The [earlier fix](page6-4-shared-port-replica-cannot-restart-while-renumbering.md) waited for names, but only 250 ms once most of a group had
resolved. A name without an answer then counted as one of another machine.

**Fix.** A name on the same port whose first look-up has not ended counts as a neighbour's. The replica keeps to one address until it knows better.

**Tests.** `scenarios.names.a_neighbours_slow_name_stops_no_restart`.
