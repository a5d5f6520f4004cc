# A neighbour's slow or unknown name stopped a restart on a shared port

`operator7-5-slow-neighbour-name-stops-a-restart`. Outside testers (models) found it on real processes, the second time as `far8-3`.

**How it showed.** A replica whose name had two addresses exited with 1, since the port was in use, if its neighbour's name took 400 ms to resolve, or did not
resolve.

**Cause.** The [earlier fix](page6-4-shared-port-replica-cannot-restart-while-renumbering.md) waited for names, but only 250 ms once most of a group had
resolved. A name without an answer then counted as one of another machine.

**Fix.** At its start such a replica asks the kernel whether the port is free on every address, and keeps to one address if not. Our first fix took every name
that was still being looked up for a neighbour's. That [hurt replicas with no neighbour](far8-1-new-groups-names-stop-the-running-groups.md), and missed names
that fail.

**Tests.** `scenarios.names.a_neighbours_slow_name_stops_no_restart` and `a_neighbours_unknown_name_stops_no_restart`.
