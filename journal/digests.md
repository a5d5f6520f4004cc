# Digests that nobody can collide

**Problem.** Identity rested on unkeyed XXH3-64. Two 32-byte payloads that begin with the bytes `b8fe6c3923a44bbe` and differ in the next eight have one hash, so both got 201 under one key. A holder of the sale key could also
send two cores with one ID and hash to different replicas, and one read then had two answers.

One call, in ns of processor time: the median of seven runs, which were within 14% of it. The machine was a 32-core AMD EPYC with a load average of 110, so idle figures are lower.

| | 64 bytes | 1 KiB | 16 KiB |
|---|---|---|---|
| XXH3-64 | 11 | 40 | 401 |
| **SHA-256**, OpenSSL, with the processor's SHA instructions | 212 | 1,050 | 14,100 |
| The same without them | 405 | 2,440 | 34,900 |
| BLAKE2b, libsodium | 295 | 1,970 | 30,400 |
| SipHash-2-4, libsodium | 43 | 401 | 6,100 |

SHA-256 costs 26 times as much as XXH3 on a payload, so what matters is who hashes which bytes.

| Bytes | Hashed by | With |
|---|---|---|
| A core, which includes purchases' payloads | The client, and each replica | SHA-256, cut to 192 bits to keep entries small |
| A purchase's payload, for its stored result | Each replica | SHA-256 |
| Any other payload | The client alone, which puts the digest in the core | SHA-256 |
| The extra, on its way to a keeper | The client, and each keeper | XXH3. No state depends on it, so a client that lies spoils only its own payload's record |
| A command and its payload's digest, for the stored result | Each replica | SipHash, under a key made from `service.key` |

A stored result keeps 64 bits as before. A whole digest would add 16 bytes to the 13 that a result costs, and a caller without the key can only guess, one request at a time.
A keyed hash does not do for bodies, since the attacker there holds the client's key.

Results stored by format 1 have the old hash, and a retry must still match them. So a request also carries its payload's checksum, unless the client has just made its ID up.

In a profile of `onsale.toml` on one group, OpenSSL's digests and sealing together took 6% of the replicas' samples. That run shed over half of its 50,000 requests/s on the busy machine, so it is a rough
share. The cost in rate was not measured by itself.
