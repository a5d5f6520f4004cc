# The last late answers under faults

Two scripts missed their limits on rare seeds, and two rules fired without a fault. Times are simulated
unless marked. "Before" is 95cc609, and "after" is 0f5dc43 or a little later.

## A leader's disk hangs among slow disks

It passed 3 s on 4 of 600 seeds. **My wrong guess was the keepers.** A new term did reset every replica's
lag, so the hung one was named as a keeper again. But with that mended, 9 of 600 failed.

The trace showed calls waiting in the client. With syncs of 150 to 350 ms an answer takes 900 ms. The
window took that for a queue and shrank to its least, 32 KiB, though 67 calls a second need 60 KiB. So
clients were shedding before the fault, and a call that queued through the failover paid a further commit.

| Option | Result |
|---|---|
| Shrink once in each real round trip, not each 100 ms | Not built. It puts the collapse off for about 12 s, just past the script's end |
| Replicas report their sync times | Not built. A saturated disk's syncs grow with the window, so it would excuse its own queue |
| Take the delay at the least window as the new base | Not built. Clients at that floor would push each other's bases up |
| Shrink only while calls wait, a replica is crowded, or the delay grows (**chosen**) | Below |

| Longest wait of any call | Seeds | Median | p99 | Most |
|---|---|---|---|---|
| Before | 297 | 2,390 ms | A call was shed or over 3 s on 111 seeds | |
| After | 3,000 | 1,956 ms | 2,314 ms | 2,798 ms |

A new script keeps the disks slow for 15 s first. It failed on 1 of 105 seeds while "grows" meant 25 ms
more, and on 3 of 401 while one quick round wiped out what the window had learnt. Now the delay must grow
by a quarter too, and what was learnt fades.

**The allowance stays.** The window covers a slow spell only while the bytes in flight fit in it, which at
25 MB/s a client is 40 ms. A window of 200 ms of the rate would cover that, but would pour as much into a
silent group, and stopping that takes the allowance's own rules.

**The wider window exposed another miss.** A deaf leader went on ordering for 500 ms, and its successor had
to sync all that before asking for votes. With syncs of 350 ms, 14 of 30 seeds passed 3 s. A leader now
orders nothing while it hears no quorum, and 1,000 seeds take at most 2,855 ms.

## A replier that reaches no client

On seed 578 two probes were lost and the third went to the mute replier. Each cost 50 ms, because a
repeated probe waited for a standby again.

| Longest wait, each step added to the last | Seeds | Median | p99 | Most |
|---|---|---|---|---|
| Before, with seed 578 | 301 | 120 ms | 184 ms | 268 ms |
| An overtaken body is probed again after 10 ms and two round trips | 600 | 117 | 154 | 177 |
| Benching takes longer (below), and a body's probe is rebooked when it is overtaken | 1,500 | 86 | 193 | 228 |
| A probed body's wait no longer counts as queueing | 1,500 | 84 | 160 | 210 |
| Calls that are packed again count as probed once (**chosen**) | 5,000 | 84 | 146 | 188 |

In the script without loss, probes were at most 0.011% of the clients' bytes on 1,000 seeds.

## Good repliers benched after a stall

A replica that wakes reads the probes and statuses that have piled up, and counts old probes against
replies that have since arrived. In a script that pauses all five, that benched a replier on 4 of 21 seeds.
A stall is one burst, and a mute replier draws probes for as long as it has work. So benching takes three bad
periods of 50 ms, and none of 1,000 seeds has it. A mute replier now keeps its share for about 200 ms.

## The mute leader

Two followers that cannot hear each other never learn of a payload's third copy. If no client hears the
leader, nobody can answer, so a benched leader with a bare quorum used to hand over. Saturated machines
showed both signs with no fault.

| Option | Result |
|---|---|
| Require both signs for a second or more | Not built. It would only be rarer |
| Hand over whenever followers cannot count | Not built. If only the leader links them, it would be elected again and again |
| Whoever knows of three copies tells a replier that has asked for 120 ms (**chosen**) | The rule is gone, and the script passes with no election |

It costs one new message, which an older replica drops as malformed.

## A failing keeper

There were three tests: unhealthy, to ask for a spare at once; silent for 40 ms, to skip the spare's budget;
dead or stuck, to step in before the commit. `Roster::failing` now serves all three. "Unhealthy" could not be
the one, because on a full network replicas lag in turn, and spares without a budget would fill it further.
So a keeper that is only slow now costs its reply the usual 15 ms.

## Recovery from overload

One run at 87ad43d had p99s of 35, 20, 25 and 14 ms in the second to fifth seconds after an overload. To
find what outlives it, a scratch build timed each stage of `scripts/sweep overload@520`, on a 32-core machine
that ran nothing else, seven times for each commit in turn.

| Real processes | Before | After |
|---|---|---|
| p99 of the three seconds before the overload | 6.7 to 25.6 ms | 6.9 to 22.5 ms |
| p99 of the second to fifth seconds after it | 8.7 to 21.5 ms | 9.7 to 21.5 ms |
| Share of the run's requests answered | 74 to 80%, median 79 | 73 to 79%, median 77 |

**I expected a shrunken window or a backlog, and found neither.** After the first second no call queued
in a client for over 11 ms, and under a thousand a second were probed for. The slow seconds had slow syncs
and commits, as slow seconds before the overload did. The 35 ms did not come back, so nothing was changed for it.

The first second's p99 stays infinite. The load retries each shed call 100 and 200 ms later, so the overload
lasts into that second, and more than 1% of its calls are shed.

The newer commit answered less in six pairs of seven, by about 3%. The ranges overlap, and I found no cause.
