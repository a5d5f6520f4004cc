# Making the apply thread's work smaller

**Problem.** Apply is the ceiling of a group's rate, at about 590,000 requests a second, and the aim is 1,200,000.
This step took what could go with no change to the wire, to stored bytes, to answers or to digests. It gained about a tenth, so **the aim is missed**. The designs for the rest are at the end, and [apply-once](apply-once.md) says what came of them.

## How it was measured

A scratch copy of `inventory_benchmark` replayed its on-sale mix with what a replica adds: IDs on strands, payloads' digests, and a sink that writes parcels. It has no reads and no repeats.
It hashed every answer and the last `state_digest`, which were equal for all builds.

- **Instructions** are Callgrind's, for 800,000 requests to 16 events. The machine has no counters for cache misses.
- **Time** is for 4,000,000 requests to 80 events, with 1 KB of junk through the cache for each. The machine, a virtual Xeon, was busy, and one build took 1.15 to 1.55 µs.
  So the builds to compare ran at once on one core, each counting its own processor time. That also shrinks each one's cache, which favours the changes that save misses.

## The profile

Instructions for a request. What is inlined counts for its caller, so the borders are rough.

| Part | Before | After |
|---|---|---|
| The inventory's rules and state | 1,130 | 1,120 |
| Looking ahead | 575 | 600 |
| Hashes: SipHash of the content (270), and XXH3 for the digest | 495 | 470 |
| Storing the result | 465 | 400 |
| Decoding the command, twice, and choosing its rule | 320 | 340 |
| Finding the tenant, and the checks before it | 295 | 290 |
| Encoding the result, and the rest of the variants' work | 270 | 195 |
| The cipher of hold IDs | 235 | 235 |
| Short copies | 190 | 70 |
| The parcel | 160 | 160 |
| The journal | 155 | 155 |
| The rest, half of it the harness | 110 | 110 |
| **All** | **4,400** | **4,145** |

Time follows cache misses more than instructions. Before, the prefetch of the buyer's place had 6% of the samples, finding the client 5%, and filing records in their series 4%.

## Each change by itself

Each time is the range of two to six runs.

| Change | Instructions | Time | Kept |
|---|---|---|---|
| Read a command straight into its own type, with no `api::Command` | −27 | −1 to −3% | Yes |
| Use a result and a content's input where they were encoded, without the copy to a vector | −187 | −3% | Yes |
| Look ahead for every client. [apply-floor](apply-floor.md) found this, but it had not landed | +63 | −3 to −4% | Yes |
| Find a record's series once, not three times | −37 | −1% | Yes |
| Keep a mask tree's levels in a fixed array | −34 | 0 | Yes |
| For named seats, look at the first seat before fetching what a grant needs | −34 | −2 to −3% | Yes |
| Prefetch each record's series as it comes, not 128 at a time | 0 | +4 to +6% | No |

All that was kept took 7 to 10% off the time in five runs, and 10 to 13% in three with one show that is mostly sold out.
**Nothing was timed on an idle machine or in real replicas**, where the last tenth that replays showed [did not appear](apply-floor.md#on-real-replicas).

## Wrong guesses

- **That the variant was the cost of decoding.** It was a tenth of it. A `HoldBest` takes about 150 instructions each time, for a dozen checked fields and a buyer of four LEB128 bytes.
- **That prefetches spread between requests hide better than a burst.** The samples fell on the prefetch itself. It probably waits for the walk of the page tables, and only walks that start together overlap.
- **That apply allocates.** Only tables that grow do. Nearly all calls of `free` in the profile were the fake disk's.
- **That a hold's parts are scattered.** A hold is one line already. Its other misses are in tables that are found by other keys: the buyer, the seats, and the hold's number.

## What to do next

The gains are estimates from the profile, in shares of apply's time.

| Design | Needs | Gain |
|---|---|---|
| 1. One pass for a batch | A change to the `Service` port | 350 instructions, 8% |
| 2. Records in chains | | 80 instructions and two misses, 5% |
| 3. Parcels only when they are sent | A change to `replies/` | 170 instructions, 3% |
| 4. A cheaper content and digest | Format 6 | 330 instructions, 6% |
| 5. Buyers and journals with fixed fields | Format 6 | 150 instructions, 3% |

1. **One pass for a batch.** `expect` promises nothing, so `write` finds the tenant and the client and decodes the command again. Replace both with one call that takes the batch and its sinks.
   It keeps each request's tenant, decoded command and content's hash in an array of 32. A client's address is good only until its table grows, so keep the table's size beside it. A write that archives or moves an event ends the batch.
   Hashing then also has a place between the rounds of prefetches, where the processor now only waits.
2. **Records in chains.** `Period::settle` sorts records into a vector for each caller, which only repeats and the checkpoint read. Give a record its counter and its caller's previous record, and keep the newest in `Period::Hint`.
   The checkpoint's thread groups the records itself. A repeat walks the chain, so give each record a second link that skips far back, or a client with 100,000 records would stall apply. `saved.cpp`, `roll.cpp` and `Period::list` read the vectors today.
3. **Parcels only when they are sent.** All five replicas write each answer into a parcel, and half of that work is its stamp, as twelve LEB128 bytes. One replica sends it, and the others only after a probe.
   Let the collector keep the stamp and the result unencoded, and let `Courier::deliver` encode them. The stored record cannot stand in for that copy, since a checkpoint may free it first. With format 6, a parcel could name its entry's stamp once.
4. **A cheaper content and digest.** SipHash reads the payload's whole digest and the command. That is a pure function of the body, so the thread that checks the body can compute it, with no new format.
   The digest of results takes two calls of XXH3 for each request. From format 6, append the same words and the result to a buffer, and hash that once for each entry.
5. **Fixed fields.** Give the three holds new tags, with a raw buyer and one byte of flags for the rare fields, and decode them into today's structs, so that the rules stay single. Do the same for the journal's `Held` and `Released`.

Together these are about a quarter, which with this step would give some 850,000 a second. They leave the rules, the look-ahead and their misses, which are half of the time.
**So one thread will not reach 1,200,000 on this mix.** That needs the stored results, a quarter of the work, on a second thread behind the rules, or [lanes](apply-floor.md#lanes). The protocol's thread was next at about 720,000.
