# One window for repairs and chunks

Repair and catch-up each had a pull window, so together they could queue twice what either allowed. A hollow replica needed two special cases to keep its snapshot out of the way: one slot while
repairs were starved, and a shorter queue.

Now one window follows the rate of both. Repairs may take all of it, or three quarters during a transfer. Chunks get what the repairs under way leave, and at least a quarter. Both special cases went,
and the three allowances for queueing, of 10, 15 and 30 ms, became one of 20 ms. The floor on the rate's memory went too, since the allowance is now as long.

| In the simulator | Two windows | One |
|---|---|---|
| `FullQueues`, `FarFollowers` and `Hollow` on 30 seeds, less one shard of 13 that ran out of memory | 0 of 833 over the limit | 1 of 823 |
| `OnABusyMachineTwoBehindTheWorstMakeTheMajority` on 150 seeds | 1, at 3.7 s | 2, at 3.3 s (the one above) and 3.7 s |

Those counts cannot tell the two apart. A snapshot's rate on real processes was not compared.

## What the misses are

We had blamed the uncommitted tail, which the followers must fetch before anything commits. In these three it took 0.7 to 1.6 s. But the election had taken 2.1 to 2.8 s before that, while a follower's link
drained what it had queued when the leader died. No pull window governs either. The tail cannot be dropped, since it may have been answered, so only a smaller grant would shorten it.
