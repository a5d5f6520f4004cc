# Beside Aeron Cluster

**The aim** was twice Aeron Cluster's rate at a p99 of 20 ms. With Ethernet's datagrams Tessera has about nine times its rate. Against Aeron with jumbo datagrams it has about twice, which is the fairer figure.

Both ran in turn on one idle virtual machine of 32 AMD EPYC cores with AVX-512, and one disk. It is quicker than the machines of [the other timings](time-of-0.5.0.md). Each run had a new group of five, and lasted 4 to 5 s.
Tessera was 4a34dae0 with `onsale.toml`, 48 clients, 1,472-byte datagrams and 1% loss, and every run passed its check.
Aeron was 1.54.4 with its C media driver, on JDK 17. Its service only replied, to requests of 1,000 bytes that were timed from when they were due.

## Every run

Thousands a second, with the p99 of each run in ms. A dash means that over 1% got no answer.

| | On disk | In memory |
|---|---|---|
| Aeron, MTU 1,408 | **67:** 11, 10, 7. 73: 35, 44, 15. 80: 28, 52, 24. 94: 39, 84, 53. 132: 22 | **149:** 20, 19, 3. 166: 235, 130, 18. 186: - |
| Aeron, MTU 8,192, once each and after the others | 150: 8. **250:** 16. 350: 507. 450: - | 400: 6. **600:** 5. 800: 371, with 735 answered. 1,000: - |
| Tessera | 450: 11. 562: 14, -, 16. **628:** 14, 13, 16. 702: 33, 24, 17 | 650: 10. 726: 13, 10, 6. 812: 29, 5. 909: 6. 1,020: 8. 1,140: 7. 1,280: 9. **1,430:** 11, 13. 1,600: 24 |

So against jumbo datagrams the ratio is between 1.8 and 2.5 on disk, and between 1.9 and 2.4 in memory. Tessera's one run that shed at 562,000 had a median of a second, and was not traced.
Aeron's misses on disk at low rates had medians of 2 to 3 ms, so a few slow syncs decided them.

## Aeron's settings

Five sets were each overloaded in memory, and the best was kept: it answered 165,000, against 145,000 with the kernel's receiving on another core, 147,000 with yielding threads, and 68,000 with the Java driver or a unicast log.

- The log went by IP multicast, with 64 datagrams in a system call, and each agent had its own thread.
- One session sent batches of up to 56 requests, held for at most 250 µs. It had 2.5 s to warm up.
- Terms had 64 MiB and were touched beforehand. The receiver's window had 8 MiB, and sockets 4.
- On disk the archive, the catalog and the cluster synced before they confirmed. In memory they did not.

## What was unequal

For Aeron: it had no inventory, encryption or loss, one client, multicast and a warm-up.
For Tessera: it keeps three copies of most payloads where Aeron keeps five, and it sends many datagrams in one call to the kernel, which is very cheap on loopback. So at 1,408 bytes Aeron's figure is mostly the kernel's cost for a datagram on its one sending thread.
Above 230,000 a second Aeron's oldest log files were deleted during the run to save disk, which may have cost it. It had little tuning, and its makers' drivers that bypass the kernel were not tried.

## Other cases on that machine

| | Runs |
|---|---|
| One group at 400,000 on disk for 8 s: p50, p99 | 5.3, 13; 5.3, 14; and a void one that shed 1.1%, with slow syncs |
| 0.4.0, in turn with it | 17, 111; 13, 27; 13, 42 |
| A replica's µs for a request; the benchmark's | 3.3 to 3.4; 8.4 to 8.9. 0.4.0: 3.6 to 4.1; 15 to 16 |
| `one-show.toml` at 1,500,000 in memory, once | All answered, at 6.0 and 18, and 1.5 µs of a replica |
| Five groups in memory at 1,500,000 and 2,000,000, once each. Both were void | 99.8% and 99.5% answered, at a p99 of 680 and 1,786. A replica took 2.8 and 2.1 µs, and the benchmark 5.4 and 5.9 |
