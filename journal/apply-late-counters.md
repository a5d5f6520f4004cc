# Late counters, and what else apply could lose

**Problem.** The apply thread was 91% busy when a group answered 800,000 on-sale requests a second. The aim was 0.6 µs a request, from about 1.05, and 1.15 under overload.
In replays it now takes a tenth less on the plain on-sale, and a quarter less under overload. Other changes of the same time, such as waiting lists, took about 5 points of each back.
So **the aim is missed**: a replica will take 0.9 to 1 µs in both.

No stored byte, answer or digest changed, so nothing waits for format 6.

## How it was measured

A scratch program made the bodies of 48 clients, with IDs on strands, 1% repeats and 5% of the bodies 6 ms late. It replayed them through `replies::apply_entry` on RocksDB, with 1.5 to 6 KB of junk through the cache for each request.
It hashed every parcel, every entry's sample and the last state. Those were equal before and after for five mixes in format 6, and for the overload in format 5. A later build differs in format 6, which had gained the answer `SoldOut`.

The machine was a crowded Zen 5, on which one build took 0.5 to 0.9 µs. So the builds to compare ran at once on one core, three times. With five at once, single results were off by a tenth.

## What an overload really sends

The first model of an overload only left 30% of the counters unused. It put the first change below at −9%, and the filing of late counters at about 1%. In real replicas that filing had 4%, and the model was wrong.
A client numbers a call when it is made, and then lets purchases and releases overtake the holds that wait. So **most counters of an overload come late**, by as many as a busy event gets from one client in 40 ms.
With holds 40 ms late in the replay, searching the lists of gaps and of records had a sixth of apply's time.

## The design

- **A counter has a fixed place.** A period keeps each client's records in blocks of 16 counters, in place of a sorted vector. Filing is one store, and a late counter's block follows from its distance to the highest.
  The checkpoint's thread makes the sorted lists that it needs, and its time did not measurably change.
- **A recent counter has a bit.** `Seen` has one word in the client, up to 64 more behind it, and the old list only past those. A strand never reaches the list.
- **A client is one cache line,** found through an index of 8-byte entries. The map that held the clients had to read each one to find it, so that miss could not overlap with others.
- **Small parties have their own index** of free seats, `PartyIndex`. It has three levels and 4 KB for 50,000 seats, where the tree has four and 18 KB.
  The trees remain for filters, splits and parties over eight, and an event builds them at its first such search. From then on it keeps up both, which we did not time.

## Each change by itself

Each cell is the range of three replays, against the row before. "Overload" is offered 1,200,000 a second, with 30% shed and holds 40 ms late.

| Change | On-sale | Overload | Other |
|---|---|---|---|
| Blocks, one word of bits, and clients of one line | −3 to −4% | −3 to −6% | |
| `PartyIndex` | −3% | −5 to −7%, with the next row | |
| More inlining, and no unswitched loops | −3 to −4% | | |
| Purchases' payloads hashed side by side; each body loaded while the one before is applied; XXH3 inlined; shorter sums in `StableVector` | 0 | 0 | Mostly purchases: −4 to −7% |
| More words of bits, a look-ahead for late counters' blocks, and one more step for the best seats | 0 | −15 to −17% | One show, overloaded: −9 to −11% |

The first four rows took 8 to 11% off the on-sale. With all rows, and with those other changes, against a5724fcb:

| | On-sale | Overload | One show, overloaded | Mostly purchases | Free-form keys |
|---|---|---|---|---|---|
| Apply's time | −5 to −6% | −15 to −23% | −1 to −12% | −8 to −9% | −1 to +1% |

| Tried, and dropped | Time |
|---|---|
| No vectorising in these modules | 0, and +2% with free-form keys, whose index relies on it |
| Batches of 64 | 0 |
| Prefetch a purchase's place in the batch, a parcel's buffer, or the records 1 KB ahead | Each under 2%, which is the noise |
| Poly1305 or GMAC in place of SHA-256, for a purchase's content | Not built. They take 280 to 340 ns for 1 KB against 650, which is 2% of the on-sale, for a second way to hash |

## In real replicas

An idle 32-core AMD EPYC virtual machine ran the first four rows in turn with a5724fcb. **The last row was not timed there.** One group had its logs in memory, 48 clients and 1,472-byte datagrams, for 6 s, and every run passed its check.
The host withheld 18 to 81 s of processor time in each round, so the rates say little. Apply's time is from `perf` at 499 Hz. Its window took in the creation of the events and missed about as much of the load's end, in both builds alike.

| | a5724fcb | After |
|---|---|---|
| On-sale at 400,000 a second: apply's µs for a request | 1.03, 1.03, 1.05 | 0.90, 0.91, 1.07 |
| The same: p50 in ms | 5.7, 6.0, 6.1 | 5.7, 5.8, 9.6 |
| Offered 1,300,000: apply's µs | 1.13, 1.19, 1.25 | 1.05, 0.97, 0.98 |
| The same: thousands answered | 777, 712, 611 | 754, 844, 801 |
| One show, offered 1,600,000: apply's µs | 0.32, 0.32, 0.34 | 0.33, 0.31, 0.31 |
| The same: thousands answered | 820, 809, 701 | 736, 773, 820 |

Apply ran for a quarter of the time with one show, so it is not that load's limit.

## Its bursts

Apply's stage was 16 to 18% of the median wait at 400,000 a second, or about 1 ms, and 6 to 10 ms of the slowest 1%. That is simply an entry's size times the cost of a request.

**No growing table stalls it in a sale's first second.** In real replicas the first 100 ms had 1.3 times the usual samples and the rest were level, with under 2% in the kernel. In replays the longest entry took two to three times the median.
The one stall that we saw was a heap that had outgrown its warmed part, with entries of 8 to 11 ms.

Answers that leave before their entry is done were not built. They would save half of that stage at most, for more wake-ups of the protocol's thread, which is the fuller one. Smaller entries give the same without a new mechanism.

## What stands in the way

- **Apply computes more than it waits.** Without any junk a replay was only 4 to 15% quicker. It still runs about 3,400 instructions a request, spread over 8,800 different ones, and no function has more than a tenth.
- **The remaining designs are small.** Leaving a part out altogether bounds what any cheaper form of it could gain. These are single replays, five at once:

  | Left out | Time |
  |---|---|
  | Parcels | −3% |
  | The digest of results | −1% |
  | The journal | −4% |
  | Records and their blocks | −2 to −4% |
  | All repeats | −3% |
  | All of those but the records, with purchases' hashes and payloads, and images | −25% |

  So a second thread behind the rules could take about a tenth off apply, and would add to the sum of the threads. Decoding a command is 3% of the instructions, which bounds what fixed fields could gain.
- **The look-ahead's own loads** have an eighth of a real replica's samples. They are the buyer, the hold and the seats, which have unrelated keys. Without the buyer's prefetch alone, apply is 30% slower.

## Wrong guesses

- **That cold stores held apply up.** One replay showed 12% for the records and 9% for the payloads. It was noise, and two more showed 3% and none.
- **That a function's share of the samples is what removing it gains.** The search for seats had 12%, and an index with two thirds of its instructions and a quarter of its memory gained 3%.
