# Moving and sealing datagrams

**Problem.** A replica must take in up to 500 MB/s, also with 1,472-byte datagrams, and a client
sends each datagram five times. The design's measurements put datagrams per second right after
bytes as the scarce thing. Loss is injected per datagram and per receiver, which would cut a
contiguous GSO buffer into pieces that differ for each receiver.

**Choice.** A datagram is sealed once into an arena. Each receiver gets a list of `iovec`s into that
arena, sent as one GSO packet, so a lost datagram is only a missing list item. One `sendmmsg` sends
all the lists. Cipher contexts are kept for each sender's run, so a datagram sets only a nonce.

**Measured** with a throwaway loop around `net::Endpoint`: one thread, loopback, five receivers, 1%
loss, 60,000-byte bodies, thread CPU time, three runs on a busy 32-core machine (load 12). The first
row is the same code flushed after every datagram, which leaves `sendmmsg` but no GSO or GRO.

| Datagram | Sender: MB/s of bodies a core, each sealed and sent five times | Receiver: MB/s a core, opened |
|---|---|---|
| 1,472, no GSO | 66 to 74 | 906 to 1,292 |
| 1,472, GSO and GRO | 671 to 919 | 1,354 to 2,200 |
| 60,000 | 1,002 to 1,405 | 2,144 to 3,678 |

On loopback the sender pays for the receiver's half of the kernel's stack too, so the last column
flatters a real network card. AES-128 was chosen over AES-256 for its fewer rounds, unmeasured.

**Not built.** Forwarding a client's sealed bytes unchanged in repairs. The protocol sees only
plain messages, so a repair is sealed again with the replica key. That costs one more encryption of
the repaired bytes, and keeps keys out of the protocol code.

**Idle cost.** An idle replica used 1.2 to 1.4% of a core and was switched in 130 to 170 times a
second, on a machine at load 80. 200 idle replicas averaged 1.2% each, and were ready 4.2 s after
`cluster up`.
