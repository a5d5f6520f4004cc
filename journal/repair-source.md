# Repair from peers, or from the sender

| Source | Simulated p50 | p99 | p99.9 |
|---|---|---|---|
| **Followers, then the leader, then the client** | 8.0 | 12.2 to 12.3 | 14.1 to 15.0 |
| The client first (107f3af) | 8.0 | 12.4 to 13.4 | 15.6 to 30.2 |

"Simulated" means the production code in the simulator at 107f3af: a 3 ms round trip, 1% multicast
loss, three clients, 20,000 requests/s of 1 KB, three copies, three seeds. It has no limit on
bandwidth or processor time, so it shows waits and counts, and nothing about throughput.

Both take one round trip. The client loses on the tail, because its second copy crosses the same
lossy path, and because it forgets a body once three others have answered for it. Asking it first
also makes clients send again several bodies in a hundred, against a limit of one in a thousand. It
stays as the last resort, for a datagram that everyone lost.

On VMs at 400,000/s the leader served 0.3 to 1.1% of repairs, and clients sent at most 0.02% of
bodies again.

**When to ask.** An entry can overtake the body that it names. Asking at once would fetch bytes that
are already on their way, just when links are full. So without proof of loss a replica waits a grace
time that tracks the 99th percentile of such lateness. On VMs it sat at 0.1 to 0.6 ms, and rose to its
limit of 30 ms on a replica that had stalled.
