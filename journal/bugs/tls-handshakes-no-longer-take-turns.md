# A TLS pool was still cut off if its hellos took over a second

An outside tester (a model) found it while trying the fixes for 0.4.0. Its script was `clients-5`, and `gateway-8` showed it on a busy machine.

**How it showed.** An event loop sent 2,000 hellos before it finished any handshake. About 970 were closed.

**Cause.** Only 1,024 handshakes ran at once, so the gateway had to guess which had stalled. It guessed by age, [then by finishes](tls-pool-is-half-cut-off.md), [then by their order](stalled-handshakes-hide-behind-buyers.md).
No guess can work: until its next message comes, a slow peer has sent exactly what a stalled one has.

**Fix.** The turns are gone. Every handshake runs at once, and has its full 10 s. It counts as any other connection without a token, so the bound on those is the only one.
The turns were there for memory, since one handshake could take more than a connection's 128 KiB. Each way to do so is now closed:

| Way | Now |
|---|---|
| A long hello. OpenSSL keeps a pointer for each cipher in it, also after the handshake | A client may send 8 KiB in its handshake |
| Nine bytes that announce the longest hello, for which OpenSSL clears 128 KiB | OpenSSL reads that length only from a whole record, so only a hello in several records gets there. While it pauses, it takes a part of a room of 64 MiB, or is closed |
| The same announcement as a renegotiation of TLS 1.2 | The connection is closed |

| Rejected | Why |
|---|---|
| More turns, or longer ones | A larger or slower pool meets the same fault, and stalled peers delay buyers longer |
| Reading the hello's length ourselves | It takes a second parser of TLS, since the length may be split over records, and a hello may come twice |
| A limit in OpenSSL's allocator | It is global, and would also refuse a long certificate chain |

**Cost.** Stalled handshakes may take about 45 KiB for each place, where 1,024 shared 55 MiB. The manual's bound has not risen: its fixed part falls by 192 MiB.
A client with a hello of over 8 KiB cannot connect. Browsers send about 2 KiB.

**That cost, later.** A peer that stalls within its first record now takes only what it has sent. The gateway drops OpenSSL's state at each such pause, and gives the bytes to a new one when more come, so it needs no parser.
That cannot help once the gateway has answered the hello, since the state then has its secrets. A count of OpenSSL 3.0's allocations there gave 45.5 KiB: 21.4 for its buffer of messages, which it clears, 8 for its output and 7.4 for the connection.
`SSL_free_buffers` frees none of it, and no setting sizes the first. So only turns could reach 0.3.0's figure, and they cut slow peers off.
`gateway.memory_test` has both cases, and `stall_after_a_hello_take_as_little_as_if_they_took_turns` is expected to fail.

**Tests.** `scenarios.tls.*`. They replace two tests of the turns in `scenarios.crowds`. `test_stalled_handshakes` now allows each stalled peer half of the manual's figure, and the longest hellos less than before.
