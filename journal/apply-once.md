# Doing each of apply's steps once

**Problem.** Apply was the ceiling of a group's rate. The aim was to halve its instructions and its cold cache lines, for 1,200,000 answers a second on the on-sale and 1,500,000 on one show.
It now takes a sixth less time on the on-sale and a third less on one show, so **the aim is missed**. By its processor time, apply alone would allow about 1,000,000 and 3,100,000. Neither load reached those rates.

## The design

[apply-in-place](apply-in-place.md) proposed a new call in the `Service` port. We kept `expect` and `write`, and had the port promise that the expected requests stay where they are. `write` finds what `expect` worked out by the request's address.
So the simulator's wrappers, which take one request at a time, run the batched path unchanged. Every check between a write and its rules still runs for each write, and the rules exist once.

- `tenants::Foresight` keeps each write's tenant, decoded command and claim to an ID. A count of the moves of clients tells when an address is stale.
- From format 6, a short command's content is a CBC-MAC, so three calls of AES hash a whole batch. A multiply-shift hash would be cheaper still, but it is linear: one collision that a caller found by guessing would fit other requests too.
- A repeat is compared with both kinds of content, in any format, since a retiring group that has switched may hand its refusals to one that has not.

## In real replicas

An idle 32-core AMD EPYC virtual machine ran 8a96d0b3's changes in turn with the same tree without them. One group had its logs in memory, 48 clients and 1,472-byte datagrams, for 6 s. Every run passed its check.
Apply's time is from `perf` at 199 Hz, over the middle 4 s of all five replicas. The host kept the machine waiting for 1 to 5 s in the rounds before, and 1 to 17 s in those after. We did not record which runs' generators kept up.

| | Before | After |
|---|---|---|
| On-sale at 400,000 a second: apply's µs for a request | 1.13, 1.15, 1.20 | 0.93, 0.98, 0.95 |
| The same: p50 | 7.1, 6.9, 7.9 | 6.5, 6.7, 6.5 |
| The same: p99 | 21, 12, 21 | 13, 16, 17 |
| The same: a replica's µs for a request | 3.4, 3.4, 3.6 | 3.3, 3.4, 3.3 |
| Offered 1,300,000: thousands answered | 767, 732, 752 | 869, 773, 785 |
| The same: share of the time that apply ran | 89%, 90%, 87% | 81%, 78%, 79% |
| One show, offered 1,500,000: thousands answered | 809, 769, 793 | 820, 762, 786 |
| The same: share of the time that apply ran | 38%, 38%, 37% | 25%, 25%, 25% |
| Random keys at 400,000, one run: apply's µs; p50 | 1.48; 8.4 | 1.25; 7.7 |
| `bought.toml` at 200,000, one run: the same | 1.9; 5.0 | 1.7; 5.0 |
| `rush.toml` at 200,000, one run: apply's cores; p50; p99 | 0.30; 22; shed | 0.23; 17; 95 |

**Apply never was one show's limit** in these runs. `order-reads.toml` was not timed.

## Each change by itself

A scratch program replayed recorded bodies through `replies::apply_entry`, with 1% repeats, and hashed every answer. Those hashes were equal in all builds, and so was the state's digest in format 5.
Instructions are Callgrind's, for a request to one of 16 events, without SHA-256. They include the reading of bodies, which the 4,145 of the last entry did not. The first four changes were not built apart: their shares come from the counts of single functions, and are rough.
Times are for 80 events on a busy Xeon, with the builds to compare at once on one core.

| Change | Commit | Instructions | Time |
|---|---|---|---|
| Before | | 4,470 | |
| Keep a reader in registers, and unroll long numbers | 6bbfdba4 | −60 | Not timed apart |
| Write a parcel from a model of its stamp | 206fefee | −90 | The same |
| Find and decode once | dd23a2e2 | −310 | The same |
| Shorter ways through the seats | 9381753e | −110 | The same |
| Those four, which is all that format 5 gets | | −570 | −11%, twice |
| Format 6's content and digest | dd23a2e2 | −380 | −6%, −8% |
| After | | 3,520 | −16 to −18% |
| One show, with the kept answer to `ReadAvailability` | 9381753e | 2,710 to 1,890 | −35% |
| Look ahead for gaps, with 30% of the counters unused | 8a96d0b3 | | −4%, once |
| Search a shard of keys without dividing, with random keys | 8a96d0b3 | | −4%, once |
| File a late counter without reading its series' start | 2b75a9c1 | | Not timed. That search had 3% of apply under overload |

| Tried, and dropped | Time |
|---|---|
| No look-ahead for the best seats | +4% |
| Nor for the seats of a hold that ends | +8% |
| Prefetch all of a batch's buyers back to back | −1%, which is within the noise |
| Batches of 16 or of 64 | +1% |

## What stands in the way

- **The profile is flat.** The inventory's rules and state are 1,300 of the instructions, looking ahead with decoding and hashing 800, and reading bodies 230. No function has 9% of them.
- **Callgrind's model** of 32 KiB first-level caches and 1 MiB behind them shows, for a request, 22 misses of instructions, 9 misses of data that go past both, and 17 mispredicted branches. We did not reduce the cold lines: a buyer, a hold, its number and a client have unrelated keys.
- **A second thread would gain little on this machine.** Apply is idle for a fifth of the time at the ceiling, and for three quarters with one show. Those are means of five replicas, so the slowest one may still be full in the on-sale.
- **Shedding makes checkpoints dear.** At 400,000 a second the checkpoint's and RocksDB's threads take 0.15 µs for a request, and under overload 0.5. A shed call leaves an unused counter, each of those ends a page of results, and each page is a row.
  A replay with 30% of the counters unused showed the same factor. Pages that skip counters would mend it. But a late request may then fill a hole in a saved page, so every look-up and `load_seen` would have to search overlapping pages.

Three of the five designs were not built. Records in chains would move the filing to the checkpoint's thread, and slow repeats. Parcels that only their sender spells out could save no more than the 60 instructions that are left there.
Commands with fixed fields would save part of the 130 that decoding now takes, for a second encoding in every client. Nor can a replica that does not answer skip the cipher of hold IDs, since the stored result and the digest have the ID.

## Wrong guesses

- **That `std::ranges::copy` of bytes is a `memmove`.** From a span of constant bytes, GCC 12 makes a loop over single ones. It cost 90 instructions a request in the first draft, and had been in the filing of free-form keys all along.
- **That a request's instructions could be halved outside the rules.** The layers between a body and its rule each take 20 to 60, and nearly every one is a check that some promise needs.
