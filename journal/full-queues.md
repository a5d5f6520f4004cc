# A failover behind full queues

**The problem.** [The fifth check](independent-check-5.md) killed a leader while the majority needed two followers behind links of 100 Mbit/s, with 240 offered
and queues of up to 1 s. Nothing was answered for 15 to 22 s. Each new leader stepped down after 500 ms, before its first message had left the queue, and the
queue never drained.

| Change | Longest silence, same plan and seed |
|---|---|
| Before (c81322c) | 14.7 s |
| A new leader waits as long again as its votes took, and clients send a silent group again at 250 KB/s (c6d303b, 19b49b2) | 11.5 s |
| New bodies share that trickle (9c7c5e3) | 4.2 s, and 4.7 with a new seed |

**So the 3 s are still missed there.** An election and a commit cross the queue at least three times, and it takes 500 ms to notice the silence and 1 s to drain.
Not tried: a limit shorter than 500 ms, which would throttle ordinary failovers and slow disks; and marking control datagrams for priority, which needs the network's help.

## Wrong guesses

- **That the window bounds what a silent group is sent.** It bounds what is open. Once the oldest queued calls are about to time out, each body
  makes room for the next within milliseconds, so the client sends at the offered rate. The check saw the traffic rise through the silence.
- **That a trickle is harmless.** Replicas drop an unfinished body after 3 s, so a 4 MiB command never got through. Such a call is now exempt.

If all paths take 300 ms each way, the default timeouts split the votes again and again: 5 of 40 simulated seeds had no leader after 10 s. That needs a longer `election_timeout`.
