# Everyone acknowledges to everyone, and repairs are sealed again

Two choices made before any code, from arithmetic. Neither rival was built.

**Acknowledgements.** With a 3 ms round trip, plain HovercRaft takes six one-way trips: body, entry,
acknowledgement, commit and reply, plus a wait for the next append to carry the commit. A body that
the leader misses adds a round trip, and at 1% loss those bodies are the p99. So each replica sends
one status to all the others after each sync, and the replier counts the commit itself. The same
message carries payload copies, reply credit, clocks and offers, so it costs four small datagrams a
sync and nothing else.

Timed inside the replicas (one group of 8-core VMs, 400,000/s, median from append to commit): 3.3 ms
on the leader and 1.7 to 2.1 ms on followers, which append 1.1 to 1.7 ms later. So a follower sees the
commit when the leader does, where it would have seen it a one-way trip later.

**Repair.** The first design forwards a client's sealed datagrams unchanged. That means keeping each
body twice, sealed for repair and open for apply, or decrypting it twice; and a body from the log or
a transfer has no sealed form at all. A replica instead keeps the open bytes only, and seals a repair
with its own key and counter, so nonces still never repeat. It costs one more encryption of about 2%
of the bytes. It also lets a repair name byte ranges, whatever datagram size the client used.

**Catch-up reads memory, never the log.** At full rate the log on disk holds about four seconds,
mostly payloads that a late replica doesn't need. 256 MiB of cores in memory hold about as long, so
the log is only written, and read at start.
