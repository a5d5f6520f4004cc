# How a backup gets its bytes, and knows that it has them all

**Completeness.** The first plan was to ask the leader for a checkpoint of what it has committed. A
leader that is cut off doesn't know it, and would hand over a backup without confirmed orders. So the
command first makes an ordinary read in each group, and accepts only a checkpoint at or past that
read's index. Any replica will then do, and it prefers a follower. The test cuts one off to show it.

**Transport.** The operator protocol remembers each call's answer for 10 s, and at most 4,096 calls. By
arithmetic, 60 KiB answers would stop at 25 MB/s and hold 250 MB on the replica. A TCP side channel
would need its own port and keys, and was not built. Reads of a frozen file change nothing, so they
skip that memory, as status calls do, and up to eight are in flight.

**Measured**, once, on loopback, on a 32-core VM with a load average of 45 from other work. For one group
with 118,161 orders (160 MB): `backup` took 2.2 s with its verification, `verify-backup` 1.0 s, and
`restore` into five replicas 4.3 s. Across a real network the window should cap a backup at 480 KiB a
round trip; that was not measured.
