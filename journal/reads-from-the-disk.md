# Reads that need the disk

**The problem.** After a burst of 2 s, `order-reads.toml` timed out every read of an order until the run ended. Three things made that state last:

- Every read of an order with a payload went to the fetch threads, and after a checkpoint to the disk. A group managed about 35,000 a second.
- The queue held 4,096 bodies and had no deadline, so the threads worked only on bodies whose clients had moved on.
- A client probes another replica every 10 ms once an answer is late, and each of those ran the reads again. So did the replier, once it had finished. Being late multiplied the work by five or more.

Old results, exports, old changes and manifests share that queue. Seat maps are read from memory, but a probe ran them again in the same way.

## Where recent payloads come from

| Option | Verdict |
|---|---|
| The page cache | Volumes are written past it, so that the log's syncs do not wait behind write-back. A read would still cross two threads, and search RocksDB for its run. Not built |
| A ring of copies | One more pass over each purchase's payload, on the apply thread. Not built |
| **Keep the batches' memory** | Chosen. A batch already has each payload. Payloads now lie in an arena of their own, which outlives the batch, and a deque for each event points into it |

A cache of what has been read was not built either: a buyer reads an order about once, on one replica of five.

## What the queue does when it is too long

| Option | Verdict |
|---|---|
| Add its wait to the group's queue, which cuts the window | All clients get one window, in bytes, and a read is 20 bytes. The smallest window still holds hundreds of reads, so an export could keep the sale at its floor. Not built |
| Hold back `replied` until the disk has answered | The leader would spare a slow replier. But standbys step in after 20 ms, which doubles the work just when it hurts. Not built |
| One deadline of 30 ms | A hiccup of the disk would shed reads at a light load |
| **500 ms, and 30 ms once the queue has stood for 500 ms** | Chosen, after the idea of CoDel. The refused call is packed again, so it passes the window and counts as load there. The third refusal sheds a read |

The refusal is the existing "no room" answer with one byte of result. A client of 0.2.0 ignores the byte, and packs the call again until its deadline.

## Probes

A replica now keeps what it has made for a body, so it does that work at most once. I wanted the other replicas to do none, since they know
that the replier is alive. But a replier can be alive with a hung disk, or reach no client, and the probe is what hides that.
So they read only with idle threads, which can add to no queue.

## Figures

One group on an idle 32-core AMD EPYC, three runs each, in turn, with every answer checked. The new build is 8d17d05, which has other changes too.
The two changes were not timed apart: in these workloads nearly all orders fit the memory, so the figures show that change, and only the simulator shows the queue's.

| Workload | 620845a | Now |
|---|---|---|
| `order-reads.toml` at 30,000 a second, cut to 24 s: calls failed | 201,140; 205,919; 202,034 | 0; 0; 0 |
| The same at 120,000, whose burst is 720,000 a second | 1,141,760 (void); 1,267,314; 1,196,144 | 0; 0; 0, at a p99 of 21, 23 and 21 ms |
| `recent-orders.toml` at 115,000 for 10 s, 1,472-byte datagrams: reads answered a second | 34,000 to 35,000 | 103,000, at a p99 of 6.3, 8.1 and 6.8 ms |

In the simulator, with three times the reads that the disks can serve, over 90% of that capacity is answered, the excess hears within 150 ms, and writes keep a p99 under 30 ms.

## A test that was replaced

`FarSiteMisses` asserts a known miss that takes one run in 60, and named seed 3. The new formats shifted all timing, and seed 3 took 2.5 s.
Of seeds 1 to 60, only 47 missed, so the miss is as frequent as before. The test now searches 150 seeds, seed 3 among them, with the same faults and the same limit.

## Details that the manual leaves out

As they stood at 66795804.

- *Replies.* Reads are ordered like writes, but run only on the replica that answers. If that is not the replier, it runs them afresh at a
  later position.
- *Replies (problem; remedy).* A body's answers pass 1 MiB: The replier tells the client to send the further requests again. A write has run
  by then, and gets its stored result. A parcel is over 128 KiB, or loses a piece: The client pulls the rest at its path's pace
  (`channel/pull.h`).
- *Replies.* The client then tries again, usually at another replier, and sheds a read that is refused three times, unless it is urgent. A
  parcel has room for about 1 MiB of reads. The client queues the others again by their age, behind purchases, and their timeouts run on.
