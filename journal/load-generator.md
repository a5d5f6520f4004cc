# The load generator

The generator shares cores with the replicas on one machine, and with the kernel's tunnels on small
ones. Every figure here was taken on a 32-core VM that others were loading at the same time (load
average 10 to 90), so read them as upper bounds on cost.

## Choices

| Problem | Choice | Why |
|---|---|---|
| The rate must cover follow-ups and repeats, and stay Poisson | One arrival process; each arrival is a repeat, a due follow-up or a new request | Separate processes would make the rate depend on how many holds are granted |
| `repeat_after_ms` reaches 30 s, and so do the runs | A repeat looks back into a sample of earlier writes | Scheduling forward would lose half the repeats, by arithmetic. Looking back gave 0.999% for 1% asked, in a 5 s run |
| Retries and repeats need the payload again | It is a function of a seed, so a request is 64 bytes | 1 KB costs 89 ns (`random`) |
| An archived event cannot settle an unknown ID | An event is archived only when every thread of every share has nothing open for it | Otherwise the record has holes that no check can close |
| Checking a replaced event during the run | Not done: its orders are read back then, and the record spills to disk | The replay would take the generator's cores |
| Silence is a property of all clients together | A bit for each millisecond and group, merged by OR | The longest gap of any one client overstates it |

## Wrong guesses

- **JSON payloads** first cost 980 ns a kilobyte. I had expected the base64 to dominate, but copying
  syllables without a branch for each letter brought it to 463 ns.
- **Threads by rate alone.** With 1,000 clients on one thread, at 50,000 requests/s, the p99 lag was
  12 ms. Threads now also follow the number of sockets. Low rates are dear too: at 20,000/s most
  requests leave alone, and one thread used 0.97 cores, against 2.21 cores for 300,000/s. So the
  default went from 60,000 to 25,000 requests/s a thread.
- **Payload copies** were first all replicas' logged count over the mean of their ordered counts. A
  run with restarts read 2.07, which is below a majority: a restarted replica applies its log again.
  The divisor is now the count of the replica with the fewest restarts.
- **The demo** at 4,000 requests/s filled two cores (1.74 for the replicas, mean wait 30 ms). Its
  rate now follows the number of cores.

## Not settled

At 800,000 requests/s with two impatient retries each, half of them shed, eight threads used 6.35
cores and ran 391 ms behind at the p99. The profile is cache misses in the allocator and on the
flights, since a retry comes 100 ms after its request. It has not been repeated on a quiet machine.

The demo still filled two contended cores at 1,200 requests/s (1.73 for the replicas), because
nothing is batched at that rate. At 400 a core they used 1.60, with a p50 of 14 ms.

## A cheaper generator (0.3.0)

A generator fell behind in every run at 2,000,000 a second. The aim was 2 µs a request for the
generator and the library together. **It was missed by a factor of three.** On an idle 32-core AMD
machine without AVX-512, with one group, 48 clients, 1,472-byte datagrams and the logs in memory:

| Offered a second | Threads | µs a request | p99 lag, ms |
|---|---|---|---|
| 400,000, before | 16 | 12.9, 13.9 | 0.7 |
| 400,000 | 8 | 8.8, 9.8 | 0.7 |
| 800,000 | 6 | 6.5 | 47, void |
| 1,200,000, of which the group shed 40% | 16 | 6.5, 6.7 | 1.8, 1.9 |
| The same | 8 | 5.6 | 19, void |

In a third round the host withheld the processors. It gave 13.6 µs before and 10.6 after, and its run at
1,200,000 was void, at 15 ms; the earlier build's only run at that rate just passed, at 9.95.
The later build also has the quicker cipher, and parity.

Of the 6.5 µs at 800,000, SHA-256 takes 0.9, the kernel's copies 0.6 and AES 0.4, so those alone fill
the 2 µs. The rest of the kernel takes 1.2, and our own code 2.4, with no function over 0.2.

What each change gained is from profiles on a crowded machine with AVX-512, as a share of the thread:

| Change | Before | After |
|---|---|---|
| A body's payloads are hashed side by side (553 ns each alone, 230 in 16 lanes, 390 in two) | 15% | 10% |
| They are copied once into the body, not twice | | Not measurable |
| A body's open calls are neighbours, and fetch each other into the cache | 10% | 3% |
| Follow-ups wait in a list for each millisecond, not in one heap | 2.9% | 1.7% |
| Commands' buffers are reused, with more fetching ahead | | 3% less in all |
| 3 threads in place of 16, at 400,000 | 10.5 µs | 7.3 µs, void |

Not done: the library's one `getentropy` for each burst costs 3 to 4%, but is what tells copies of a
process apart. Handing a client its requests just as its body is due would keep everything in the
cache, but the library would then see another load than callers give it.

**Pauses.** Timing each turn of the loop by the thread's own clock showed no periodic pause and next
to no page faults. Long turns had much to do, after the thread had been kept waiting, apart from three of 3 to 6 ms
in polls that only sent. On the idle machine each second's greatest lag is 2 to 6 ms, and the cause was not traced.

**Wrong guess.** I took the crowded machine's 7 µs to be twice an idle one's, and gave each thread
100,000 requests a second. The idle machine was no quicker. A thread now gets 50,000.

## Details that the manual leaves out

As they stood at 66795804.

- *Benchmarking.* `--gateways N` sends the load over HTTP/1.1 with random keys, unless you add `--http2`, `--batch N` or `--counted-keys`.
  Running gateways need an `--inject-loss` that matches the workload's.
- *How it measures.* After the load, it undoes the faults, retries every write with an unknown outcome, reads back every order, and compares
  the replicas' states. With `--config`, a majority of each group suffices for that.
- *The report (field; meaning).* `valid`, `generator`, `check`: Whether it kept up, and the verdict. `generator.threads` has each thread's
  host and lag, the worst first.
- *The report (field; meaning).* `stages_ms`: Where the median and the slowest 1% waited. Through gateways there is only a mean.
- *The report (field; meaning).* `waiting_list`, `payment_stop`: The bots' shares of the entries, the draw and the seats, the longest
  silence in the opening's second, and the holds thawed or found expired.
- *The report (field; meaning).* `seconds`, `minutes`: The waits of each, and its `state_changing_share`. A second also names the share that
  lagged most in it.
