# Five copies, or three

Bytes into a replica are the scarce thing, and only a purchase's payload is state. So a body has a
core for all five, and an extra for its keepers. At 400,000/s on VMs a replica took in 259 MiB/s with
3.08 copies, where five copies of the payloads alone are 381 MiB/s.

**One path for both.** Five copies is just a body whose keepers are everyone. In both cases Raft
orders cores, extras are separate log records, and the reply waits for three synced copies. A hole in
an extra then holds up only its own body, and catch-up moves an eighth of the bytes.

**What three copies cost.** The reply waits for the slowest of three, not the third of five.
Simulated at 107f3af (3 ms round trip, 1% loss, three seeds), the p99 is 12.2 to 12.3 ms against 10.8
to 11.8. So the default keeps five until there is pressure. Throughput on one machine is in
[the figures](figures-of-0.2.0.md).

**On real links** three copies raise the ceiling and not the floor of the wait. Capped at 1 Gbit/s, they carried
172,000/s against 114,000. On five VMs with room to spare, five copies had the lower p99: 24 ms at 260,000/s
against 27 at 250,000. On 25 VMs, five copies shed from 1,250,000/s, and three from 1,500,000 to 2,000,000, by
the hour. A fixed threshold cannot suit both links. It is set for the slow one, since thinning too
early costs a few milliseconds and thinning too late sheds calls.

**A safety bug.** I first wrote an extra as soon as its entry was named, so that a keeper whose log
waited for a repair could still report it. The simulator showed in 27 of its first 32 seeds that the
majority with the entry and the majority with the payload could differ, which leaves the whole
request on fewer than three. An extra now follows its entry (e66f80b). On VMs at 400,000/s, the unsafe
order had a p99 wait for copies of 2.9 to 5.7 ms by replica, and the safe one 3.7 to 6.4. Writing the
core twice would win that back safely, and was not worth its bytes.

**Not built.** Erasure coding would cut the bytes further, but no log would then hold a whole
request, which the first promise asks of a majority.
