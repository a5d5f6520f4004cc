# A delay that is no queue

**The problem.** When syncs or paths suddenly took over 200 ms, clients took that for a queue. The [allowance](restarts.md) carried them for 5 s. Then their windows stayed at
32 KiB until the old round trip was forgotten, up to a minute later. An earlier fix had failed `Allowances.LostCapacity`, because a small window proves nothing while the allowance sends past it.

**The rule.** A client that has had next to nothing unanswered for a second, with no replica crowded, and still waits 100 ms too long, takes that wait as its baseline.

Simulated, with 6,000 calls a second offered. The figure is the first second after the change with 90% of that answered.

| Option | Syncs of 100 ms | Syncs of 50 to 250 ms | 120 ms into each replica |
|---|---|---|---|
| Before | Not in 22 s, at 570 a second | Not in 22 s, at 350 | Not in 22 s, at 470 |
| The new baseline alone | 17 | Not in 22 s | Not in 22 s |
| And the waits' spread is tolerated, and the window starts again at 1 MiB | 7 | 9 | 14 |
| The same, but it grows by half a round (**chosen**) | 9 | 11 | 16 |

The restart at 1 MiB is 2 s quicker, but a group that answers one body in 200 ms would be sent 3.6 s of work. I first blamed it for a failure of `Batching.AGroupFarBelowTheLoad`.
The cause was the spread, which had taken in the end of a real queue, and is now at most the baseline. I kept the slower growth all the same. Neither loser was committed.

A longer path takes longest, because replicas call themselves crowded until they have forgotten the old one.
