# Three tests failed CI by chance

Each failed once, under a sanitizer, and not again in hundreds of runs. An outside tester (a model) listed likely causes from reading.

## Three replicas of five were compared

`faults.Clients.OneIdWithTwoBodiesAtOnceHasOneWinner` failed under TSan, and the logs show all five replicas running. The rig asked the benchmark for a majority, and then expected five.
The benchmark does without a replica that misses one status call of a second. We do not know why two missed it in that run. Every test on that rig shared the race.

The rig now demands all five, within the patience that the benchmark has for its own clusters, and prints why any was left out.
`TheRig.ComparesReplicasThatAreSilentWhenFirstAsked` forces that order by pausing two.

## The leader had not narrowed its datagrams

A path is checked only once it is given a large datagram, and `hosts.NarrowPaths.IntoTheReplicasAreFoundAtOnceByALeaderWithLargeEntries` never showed that one was. The rig slept for 300 ms, and took the load to be flowing.
It now also waits for answers, and the test waits until a follower's firewall has dropped a packet from the leader. `PromptPath` times "at once" on a simulated clock.

`IntoTheReplicas` counted on a random loss to make the leader repair a large body. It now causes that repair, under load and within the same 10 s.
Four tests of partitions could have passed without striking a leader, and now see to it that they do.

## `gateway.faults_test`

One name covered four cases on one cluster, so we do not know which failed. Each now has its own name and cluster, and declares four cores.

| Race | Whose fault | Now |
|---|---|---|
| `cluster up` passed over a replica that was still dying, and then failed because it had exited | Both | It starts that replica, as `scenarios.local_cluster.up_starts_a_replica_that_was_still_ending` shows. The test waits for the exit |
| Any refusal was taken to mean that the gateway's room was full, so the next call could be queued for 60 s | The test's | It sends calls with keys until one is refused, and judges that one. Fewer than the crowd may be admitted in all |
| Buyers went on calling a dead gateway's port, which another test could take | The test's | They stop |

## Two more

`Rollbacks.WithNoWitness...` could have witnesses, since two replicas might see the third go past its image. They now stop before the image is taken.
`Transfers.TwoTrimmedPast...` could cut the power before the foothold that it expects was synced. It now waits for that sync.
