# A light load was shed on a busy machine, and after a failover

An outside tester (a model) saw 27 calls of 1,901 shed after a failover with syncs of 100 ms. Several tests on real processes shed a few calls when their cores were crowded.
It was suspected to be new in 0.4.0, but 0.3.0 has the same rules.

**How it showed.** With replicas that run half of the time, the simulator shed up to 9,218 calls of a load of 1,200 a second, in 15 runs of 48.
With two clusters to a core, three tests of `hosts` shed calls in 19 runs of 36.

**Cause.** There were three.

1. A machine that is short of processors makes a queue of over 7 ms several times a second. Each cut the window, often to its least, and it grew back more slowly than the cuts came.
2. The least window was 64 KiB however long a sync took, which is 0.3 MB/s with syncs of 100 ms. A new leader that met any queue cut straight to that, since it had seen no body yet.
3. Whether the load was light went by the last 40 ms. The calls that a stall had held up came all at once, and passed for a rush, in which a call may wait only 50 ms.

**Fix.**

1. Under a light load, a queue of under 50 ms counts only once it has stood for 100 ms.
2. The least window is what a link of 20 Mbit/s carries during the leader's sync, of up to 600 ms.
3. A light load stays light while it is no further ahead than twice the stall that excuses it.

The first two end for a second once a client sheds, or a queue has stood for 500 ms. None holds where clients are so many that they have relays.

The simulator then shed nothing in 48 runs, and the tests of `hosts` in 1 of 18. In that one the clients' own process had stood still for about a second.

**Caused by the first version.** It had the larger window under any load. An outside tester (a model) showed that a rush with syncs of 100 ms then kept a link of 20 Mbit/s flooded, and calls timed out (`disks-2`).
It also applied to thousands of clients, and `Overload.ARushOnSlowLinksRaises*` missed its limits on 9 seeds of 16, some by far. Before and now it misses narrowly on the same 3.

**Rejected.**

| Option | Why not |
|---|---|
| Letting any light load run 250 ms ahead | It was tried. A rush on a slow service was then shed only after a second |
| A target of 50 ms for every light load | All that a link of 20 Mbit/s carries is a light load, and such a queue would shut its door |
| Scaling the least window by the time of a commit | That includes the queue on a full link, which would then feed itself |

**Cost.** A rush that stays under 4 MiB and 2,000 bodies a second may build a queue of 50 ms, for 100 ms, before its window is cut.

**Limit.** A group cannot tell a client that has stood still from one whose rush begins, so such a client's backlog can still be shed. A leader that runs 0.3.0 keeps the old rules.

**Tests.** `LightLoad.IsNotShed*`, `LightLoad.ThatIsTooMuch*` and `LightLoad.KeepsItsWindowThroughShortQueues`.
