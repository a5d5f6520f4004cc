# A replica on a shared port could not restart while it was renumbered

`page6-4-shared-port-replica-cannot-restart-while-renumbering`. An outside tester (a model) found it on real processes.

**How it showed.** While its name had two addresses it exited with 1 at every start, since the port was in use.

**Cause.** It had waited only for its own group's names, so it did not yet know of its neighbour, and tried every address.

**Fix.** If its name has several addresses, it waits for the other groups' names too.

**Tests.** `scenarios.names.a_replica_on_a_shared_port_restarts_while_it_is_renumbered`.
