# How to check every answer of a large run

## The problem

The headline run makes 120 million calls on 50 small machines, and a tenth of them can go to one
event. A search for a linearization is out of reach at that size, but every answer names its place
in the log, so the order only has to be verified.

## Choices

Only one design was built. These were decided by reasoning, not by measuring a rival.

- **Replay by event, order by group.** Events are independent, so they are the unit of parallel
  work. Real time, log time and shared positions cross events, so a second shuffle regroups a small
  mark for each request by block of entries, and only the blocks' edges meet in one process.
- **Real time by entry, not by request.** A request is sent before its entry exists and answered
  after, so one running maximum does the whole check. It is stricter than linearizability within an
  entry, and needs no special case for reads that ran between entries.
- **Clock bounds are the hull of two measurements.** Interpolating would be tighter, but is unsound
  when a clock is being slewed.
- **No checking during the run.** It would take the generator's cores. Events that are archived
  and replaced wait in the spool, which spills to disk.
- **Long read results are digests.** The model computes the exact bytes, so nothing is lost but the
  detail of a failure's message.

## Measured

Records made by the real service in one process (50,000-seat events; holds, releases and
purchases), on the 32-core machine while other work ran. One run each.

| Record | Bytes a call | Threads | Wall time | CPU |
|---|---|---|---|---|
| One event, 10 million calls, 48% change state | 43.1 | 2 | 8.8 s | 9 s |
| The same with 33% availability reads | 35.6 | 2 | 13.7 s | 14 s |
| 400 events, 30 million calls, 99% change state | 48.7 | 8 | 5.8 s | 38 s |

The first peaked at 2.4 GB, the service that made the record included. Fifty processes on loopback
passed a 40,000-call run together. Neither 120 million nor 1.2 billion calls were run.

## What was learned

- The model and the service agreed at their first meeting, over 300,000 random calls that reached
  every kind of result and every status but `cursor_too_old`.
- The first version let `id_reused` carry either the original's stamp or a later one. The service
  always gives the later one, so the check now demands it.

## Ten minutes at the full rate (0.3.0)

That is 1.2 billion calls, and an hour of one group is 1.4 billion, of which 200 million go to one
event. A call took 48 bytes in the record, and about 130 more while its event was replayed, so that
event needed 36 GB.

| Option | Verdict |
|---|---|
| Check replaced events during the run | Not built. It takes the generator's cores, and does nothing for an event that is never replaced |
| Sort each event on disk | Not needed. A thread records its answers almost in log order, so a chunk covers a short stretch |
| Merge the chunks by their least position, and open each only when the replay gets there | Built. It holds about one chunk for each thread that recorded |
| Keep every ID, to find repeats | 16 random bytes a call with the payload's mark, which cannot be compressed, and a second sort of everything |
| Keep only the IDs that can come again | Built. The generator picks the candidates for repeats as it sends them, so 97% of calls are known to be their ID's only try |

The other 3% are joined by ID first, in parts by the ID's hash if they are over 16 MiB. Chunks on
disk are compressed, and their room is given back as they are read.

**Is it as strict?** Every test of a wrong history now runs twice: as before, and as a long run is
checked, from three recorders, on disk, without the single tries' IDs and in many parts. One case
differs, and needs the client library to give two requests one ID. If the group then answers
`id_reused` or the first result, the check used to pass and now fails. If the group also runs both,
the check used to fail, and now passes if both answers are right for separate requests.

| Record, on three busy cores | Bytes a call, plain; on disk | Check | Peak memory |
|---|---|---|---|
| Made up: one event, 202 million refusals with random keys, 25 recorders | 22; 10 | 76 s | 2.2 GB |
| Real: ten minutes at 100,000 a second, 961 events | 29; 20 | 29 s | 1.6 GB |

The first had one flaw of each of the seven kinds planted in it, among them a repeat at the very end
of a call from the very start. It found all seven and nothing else. Its disk use only fell during
the check. 1.2 billion calls were not run. By the second row they are 24 GB and 30 core-minutes,
divided among the machines.

### What to replace events at

With the rate and the venues both cut to a fortieth, and 400 events, for three minutes:

| `replace_at_sold` | 0.05 | 0.15 | 0.3 | 0.6 |
|---|---|---|---|---|
| Requests that changed state, in the worst minute | 79% | 74% | 71% | 67% |

The real run above was a quarter of one group's load, on one replica, at 0.5. The replica's directory stayed
between 460 and 840 MB from the first minute on, with a log of 256 MB. So archiving does give the
room back, and the full rate should need under 2.5 GB beside the log.

## Details that the manual leaves out

As they stood at 66795804.

- *The checker.* It is the same flaw if a client or a gateway calls a try not done by itself, when an earlier try was sent and the ID has a
  result.
- *The checker.* It repeats a waiting list's draw and works out every offer. From answers it takes only the secret and the holds' IDs.
- *Long runs.* After the load, its machines divide the events among them. Each keeps up to 1 GiB of the record in memory, and the rest in
  `--dir`. A longer run needs more memory only for holds, orders and entries.
- *Limits.* The record must have every write to its events, and unknown outcomes must be settled before an event is archived. It must end
  with reads of each list and of all its offers. Answers do not show every **standstill**, which is a time that aged no hold, so the
  benchmark asks the groups for them. Those before format 4, and after an accepted loss, come from the events' feeds. If a group began the
  run before format 6, an event without a list may answer by either format's rules. After an accepted loss it follows the leap of orders'
  numbers only.
- *Limits.* It accepts that a name is taken or a series full, since earlier events may cause that.
- *Limits.* One thread replays each event, or a series with all its dates. The benchmark records only IDs that it may send again. Every
  other call counts as its own request.
