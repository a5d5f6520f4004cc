# Two local clusters could get the same ports

A developer (a model) found this by reading, after a report that a fault test's replica had failed with "Address already in use". We do not have that run's log, so we cannot say which of the causes below it met.

**Cause.** A lease on a block of ports lasted as long as its process. `init`, `restore`, `add-group` and `cluster up` all end, and then only bound sockets kept their ports.
So a cluster that was stopped, or had yet to start, could lose them to the next one. Even the next one's trial, which binds each port for a moment, could fail a replica that was starting.
The checker's tests also chose ports in the same range without any lease.

| Option | Verdict |
|---|---|
| Give each test a network namespace | No. Users would keep the bug, and every test would need user namespaces |
| Let the replicas hold the lease | No. It would end with them |
| **Record which cluster file a block was given to** | Chosen. The block is passed over for as long as that file lists one of its ports |

The records are in `/dev/shm/tessera.ports.UID`, at most one for each block. They do not outlast a reboot, follow a folder that is moved, or bind another user.

**Test.** `scenarios.local_cluster.ports_stay_with_a_cluster_until_it_is_deleted` leaves four blocks free, and has each of the four commands take one.
