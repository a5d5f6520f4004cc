# A replica that was being renumbered took its neighbour's port

`hosts5-5-renumbering-takes-a-neighbours-port`. An outside tester (a model) found it on real processes.

**How it showed.** Two replicas shared a machine and a port. One's name got a second address while the other restarted, and the other could not start again.

**Cause.** A name with several addresses meant listening on all, which was tried until it worked.

**Fix.** A replica whose cluster file has another on its machine and port keeps to one address.

**Tests.** `scenarios.names.renumbering_leaves_a_neighbour_its_port`. `a_replica_on_a_shared_port_follows_its_name` waited for the failed try, and now waits for
the look-up.
