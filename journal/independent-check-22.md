# The second checks for 0.4.0

Ten outside testers (models) worked on real processes, after [the first checks](independent-check-21.md). Their finds are in [bugs/](bugs).

| Part | Build | Finds | The worst |
|---|---|---|---|
| The core: 15 records, 3.5 million tries, 1,128 faults | f33f1c3c | 2 | A resumed client timed out on a healthy group |
| The clients | f33f1c3c | 5 | A silent group kept other buyers out of a gateway |
| The operator's tools | f33f1c3c | 3 | A retirement left payloads behind |
| The fixes to imports and silent groups | 59b24ea3 | 6 | A seat sold at another row's price |
| The fixes to groups and keys | c7bc8140 | 5 | A written-off group sold |
| The fixes to moves and files | b4bd0024 | 7 | An erasure made a majority exit |
| The fixes to damage and clocks | 5a2a25de | 4 | One call made 3,440 entries |
| The fixes to disks and TLS | 5a2a25de | 3 | Voters waited 39 s for a hung candidate. That fix was undone |
| The fixes to those finds | a4ae0013 | 1 | Calling a move off stops the group as diverged |
| 11 records, 398 faults | a4ae0013 | 0 | See below |

About half of the finds in fixes were faults of those fixes. No tester has tried 7849f5b5, and the last one only read the fixes to footholds, write-offs and the wipe.

## The last records

Eight of the eleven passed, all four upgrades among them. None lost or doubled a sale. The checker followed the changed rules of 0.4.0, and caught 37 forgeries of 37.

- One shed 27 calls of 1,901 after a failover with syncs of 100 ms, on saturated cores. It is not traced, and is known issue 46.
- In one a leader handed over needlessly, in 13 ms, after all disks had crawled.
- In one the recorder closed a clone before its answer. With that answer the record holds.

[The runbooks' test](runbooks-at-random.md) passed 196 seeds of 200. The other four were the test's own mistake, and pass since 753f4d95.

## Five groups on one disk

Two of each release's six runs [fell behind](figures-of-0.4.0.md). Three more ran beside a program that wrote to the same disk without pause. There 0.3.0 kept up once, with a p99 of 1.7 s, and 0.4.0 failed 32 to 49% of the calls in all three. So the log's new pace may give up sooner. That is not traced.

## Leads

- A moved replica of format 3 that goes back to 0.3.0 forgets its line. By reading.
- The simulator's seeds make no vouched move, so only scripts and the runbooks' test reach lines of stays.
- Beside a leader, `vouch --vacated` tells a vacated copy that it will catch up, but its start is refused.
- `touch` on an older segment stops its replica, and a deleted `log-end` goes unnoticed.
- On crowded cores the upgrade from format 3 shed calls in 7 runs of 7, and in 2 of 4 at f33f1c3c.
- Scripts that still do not hold: `upgrade-4` expects 0.2.0 to be served, `backup-3` compares two groups' positions, and `votes-known-L5` and `hosts-7` need an unsafe sale.
