# Threads of a replica

One thread runs the whole protocol, so that it needs no locks and the simulator can run it as it is.
The question was whether apply should share that thread, which saves two wake-ups for each batch.

One group on one machine at 300,000/s, 6 s a run, in turn, at 107f3af (removed in 913d933):

| Apply runs on | p50 (ms) | p99 (ms) | Cores, busiest replica |
|---|---|---|---|
| **Its own thread** | 6.05, 4.66, 4.25 | 4% shed, 39.3, 24.4 | 1.66, 1.48, 1.50 |
| The protocol's thread | 5.49, 4.93, 4.46 | 100, 31.2, 38.1 | 1.45, 1.48, 1.49 |

These runs cannot tell the two apart, and the hoped-for saving doesn't show. The separate thread
stays for its headroom: at 400,000/s the protocol takes about 0.7 cores and apply 0.6, which one
thread could not carry. A slow request also cannot delay a heartbeat.

**Cores on separate machines.** I took it that 4 cores would do as well as 8. They do for taking in
bytes, but the VM's own networking used about 1.2 cores. Before apply looked ahead, 300,000/s had a
p99 of 33 to 38 ms on 4 cores, and 12 to 17 ms in most seconds on 8.

**Not built.** Events are independent, so apply could run in several lanes. It is the limit for tiny
requests (800,000/s), and would be for a group on separate machines from about 700,000/s.

**Not measured.** No more machines could be had after the first one-group runs. So the 25-machine
goal, the control and Aeron Cluster on separate machines, and real power cuts are all still open.
