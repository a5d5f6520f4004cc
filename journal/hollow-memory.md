# Memory while a replica is hollow

**Problem.** Every replica keeps the entries after the solid commit in memory, with their cores. They were bounded only by
the [hollow log's ration of disk](hollow-replicas.md): half of `log_bytes`, all that is fetched, and a 32nd of `log_bytes` a second.
By default that is 512 MiB, the snapshot's size, and 32 MiB for each second that it takes. Each restart added 512 MiB.
Memory's share of that is small for holds of 1 KB, and about all of it for purchases or tiny requests. So, by arithmetic,
20 GB of state at 200 MB/s allowed up to 24 GB of memory on every replica.

| Option | Why not, or why |
|---|---|
| Forget entries, and read them back from the disk | The log has no way to read while it runs, and a restart loads it all anyway |
| A hard limit | The group would be silent from then until the snapshot ends |
| Spread the room over the snapshot's size | Later rounds and lost sources make that size unknown |
| Pace at the leader alone | It does not bound a hollow replica that the quorum no longer needs |
| **Pace the hollow log by its own memory** | Chosen. Every commit past the solid one passes through it, and a restart renews nothing |

Let F be the larger of `log_bytes` and three times `retained_bytes`, which is 1 GiB by default. Up to F nothing changes.
Past it the rate falls with the square of what is left of 2 F. By the formula, that is 17 MiB of memory a second at first,
4.3 after a minute of full load, 0.5 after five and 0.02 after thirty. So a snapshot that takes that long all but stops the sale.

**My wrong guess was that this was enough.** The script found seconds with no answer. A new leader commits nothing until
its whole tail has passed the hollow log, so the tail that may wait now shrinks with the rate. And an entry of many tiny
bodies was seconds of the ration, so entries are cut by their memory too.

## Real processes

Two hollow followers, a 16 MiB log, 10,000 requests/s with 16-byte payloads, and a snapshot of 21 MiB that takes over 100 s. One run each.

| Seconds hollow | 10 | 30 | 50 | 70 | 100 |
|---|---|---|---|---|---|
| A hollow replica's peak memory (MiB), before | 39 | 49 | 57 | 65 | 78 |
| After | 39 | 48 | 53 | 56 | 59 |
| A whole replica's, whose state grows too, before | 75 | 86 | 93 | 103 | 115 |
| After | 76 | 88 | 97 | 103 | 107 |
| Requests applied a second, after | 9,978 | 10,026 | 5,251 | 3,515 | 1,620 |

The hollow replica began with 31 MiB. Before, it held the 10,000 throughout. The longest silence was 0.52 s in both, at the failover.
A state of gigabytes was not run.

## Left

Entries that a hollow replica fetches are not paced again. If it already held many from before the solid commit, it could
reach 4 F, until [that was mended](bugs/known-18-a-hollow-replica-overfills.md). A hollow replica of an earlier build paces nothing.
