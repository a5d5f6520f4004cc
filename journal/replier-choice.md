# Choosing the replier

**The problem.** On one group of 4-core VMs at 300,000/s, the p99 was 38 ms. Timed by stage, most of
it was the wait for apply, and it differed by machine: 7, 10, 21, 48 and 70 ms at the p99. Plain
join-bounded-shortest-queue (JBSQ) levels the queues, so the replica that was ten times slower still
sent 15% of the replies. A p99 allows it 1%.

**Options**, all in 107f3af and removed in 913d933. One replica's apply takes 2 to 12 ms a batch.

| Choice | Standby waits | Simulated p50 | p99 | p99.9 |
|---|---|---|---|---|
| Round-robin | 20 ms | 8.8 | 29.8 to 30.1 | 33.3 to 34.5 |
| JBSQ | 20 ms | 8.0 to 8.1 | 28.1 | 29.9 to 31.7 |
| **JBSQ among replicas whose apply keeps up** | a round trip and 3 ms | 7.9 to 8.0 | 12.1 to 12.3 | 13.8 |
| The same, with no slow replica | | 8.0 | 12.2 to 12.3 | 14.1 to 15.0 |

"Simulated" means the production code in the simulator at 107f3af: a 3 ms round trip, 1% multicast
loss, three clients, 20,000 requests/s of 1 KB, three copies, three seeds. It has no limit on
bandwidth or processor time, so it shows waits and counts, and nothing about throughput.

Both rivals' tails are the standby's delay, so without a standby they would be worse. The winner
changes two things at once, and I did not measure them apart. Its price on VMs at 400,000/s: about
one body in ten was answered twice, at one small datagram each.

**The bound.** Simulated p99 with a bound of 1: 13.0 to 13.5 ms. With 4, 16 or 64: 12.2 to 12.3, and
the same with the slow replica. The bound only has to stay out of the way. On VMs a group cut 2,400
entries a second, each unanswered for about 6 ms as the leader sees it, so five queues hold 15 in
all and several times that in a hiccup. The default is 64.

**A wrong guess.** I expected JBSQ to deal with a slow machine, as the paper's does with slow
requests. It fixes the mean, not the tail.
