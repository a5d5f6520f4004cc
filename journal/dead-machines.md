# Machines that are off

**Problem.** A datagram for a host whose link address is unknown waits in that neighbour's queue, and counts against the
sender's socket until the look-up fails, 3 s later. Each queue holds 212,992 bytes, and Debian's default send buffer is twice that.
So two dead hosts fill it, and `sendmmsg` refuses everything, heartbeats to live peers too. Killing a process never shows this,
since its machine still answers for the address.

| Option | Why not |
|---|---|
| A socket for each receiver | A system call for each receiver in each turn, and 25 descriptors for each of thousands of clients |
| Send little to silent hosts | Silence does not tell. A client hears only from repliers, and its first body goes to hosts that it has never heard |
| Read the neighbour table when the buffer fills | Too late: what is queued cannot be taken back. Reading it beforehand costs the healthy path, and misses a dead router |
| `IP_RECVERR` | The error comes after the 3 s |

**Choice.** When the buffer refuses, the rest of that flush goes through a twin: a new socket on the same address and port,
which is closed at once. Its datagrams for the dead hosts push the first socket's out of their queues, so the first one
frees up by itself. The healthy path has no new step, there is no state, and the number of dead hosts does not matter.
`SO_REUSEPORT` is set only after the bind, so a second replica still finds the port in use. A one-instruction filter sends every
arrival to the oldest socket. It can only be attached once a twin exists, so the first twin of a socket's life may swallow
what arrives in those microseconds.

The price: a full send buffer no longer pushes back. The device's own queue is then the bound, as it already was with the advised 32 MiB.

**Measured** in five namespaces on one bridge, MTU 1,500, buffers held to Debian's defaults, two followers' machines off,
`onsale.toml` at 20,000/s from 16 clients for 8 s, alternately, three runs each.

| | Answered | p50 (ms) | p99 (ms) | Last term | Datagrams refused to replicas |
|---|---|---|---|---|---|
| Before | 61 to 82% | 1,958 to 2,613 | Unanswered | 5 | 34,000 to 36,000 |
| With twins | All | 2.4 to 2.8 | 6.8 to 11.2 | 2 | 0 |

The three live replicas opened 208 to 220 twins in a run. Term 2 is the hand-over that placed the leader.

The limits on socket buffers belong to the whole machine, so the tests impose Debian's by preloading a `setsockopt`.
