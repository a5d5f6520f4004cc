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
