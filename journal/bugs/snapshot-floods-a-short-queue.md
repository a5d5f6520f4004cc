# A snapshot still flooded a slow link whose queue was short

An outside tester (a model) found it in the [first fix](long-queue-passes-for-distance-in-a-rebuild.md). Its script was `disks-3`. 0.3.0 dropped far more.

**How it showed.** A replica fetched 2.3 MB over 1 Mbit/s with a queue of 64 KB. It was not ready after 90 s, and 17,000 datagrams were dropped.

**Cause.** There were three.

1. The link's speed was judged only at an answer's last piece, which a full queue drops.
2. The first window's queue passed for distance. The window grew to fill that distance, and so kept the queue.
3. The replica asked again 30 ms after a request, long before an answer could have crossed that distance. Each chunk came several times.

**Fix.** Any two neighbouring pieces now time the link. On a slow link the window goes by the least distance since the fetching began, and a snapshot's chunk is asked for again only after that path's round trip, and in small parts.
The script then dropped 84 datagrams, all of the first window.

**Tried first.** The first change alone measured the link rightly, and dropped as much as before.

**Cost.** None at 8 Mbit/s or more. If a slow path gets longer during a snapshot, the window stays too small for it until the fetching has paused for 10 s.

**Test.** `Rebuilds.ASnapshotFloodsNoSlowLinkWhoseQueueIsShort`.
