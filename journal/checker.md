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
