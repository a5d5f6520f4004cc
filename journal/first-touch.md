# A warm heap

**The problem.** The first run on separate machines (`baseline`, one group of 4-core VMs, 400,000/s
offered) answered 299,000/s and shed a quarter. The profile's top lines were the kernel's page
allocation (`post_alloc_hook`, 4.8% of all samples, in the apply thread) and `irqentry_exit`. A
replica grows by about 800 MiB in the first seconds of a sale, and on these VMs each new page costs a
fault in the guest and another in the host.

| Heap | Answered of 400,000/s | p50 | p99 |
|---|---|---|---|
| glibc, told by `mallopt` to keep freed memory (a58044a) | 299,000 | not recorded | infinite: 25% shed |
| mimalloc on one region of huge pages, 1,280 MiB touched at start (d21348c) | 396,000 | 27 ms | 355 ms |

One run each. Keeping freed memory doesn't help while the heap is still growing, which is just when
a sale opens.

**Wrong guesses.**
- `top -H` showed the replica's thread at 100%, so I looked at the protocol first. That line was the
  whole process. `perf` by thread showed apply at twice the replica thread's cost.
- 1,280 MiB was too little: at 400,000/s a replica passed it after 12 s, and the p99 went to 311 ms
  in that second. The default became 1,792 MiB.
- The load generator has the same problem. Its first second had a p99 of 102 ms at 300,000/s, its
  clients probed for everything, and the leader took that as four repliers that reach no client: it
  sent 54% of the replies itself. The generator now warms its heap, and a replier is benched only if
  it draws far more probes than the median one.

**The price.** An idle replica holds all of it. Clusters on one machine are founded with
`warm_bytes = 0`.

## Threads that need little

mimalloc gives each thread segments of 32 MiB. A replica has over twenty threads, and about 15 of them kept a warm segment nearly empty.
It takes no thread's first segment from a region that is declared to have large pages, so 44ebe9e declared it so. **That was undone in 1153fa8**, for [its price](#its-price-in-the-p99), and this section describes it as it was. The replica's own thread, apply and the
checkpoint's thread step over their cold segment as they start. `tests/heap` fails if a release of mimalloc chooses otherwise.

| Peak memory (GB), one run each | All warm | First segments cold |
|---|---|---|
| 15 s at 100,000/s on four cores, `warm_bytes` of 64 MiB | 0.93 | 0.68 |
| A minute at 400,000/s, `warm_bytes` of 1 GiB | 2.08, with a stall | 1.49 |

With the old default the peak rose, from 1.91 to 1.97 GB, since the cold pages come on top. So the default was lowered to 1,536 MiB. At twice the capacity
the peaks were then 1.67 GB three times, against 2.07, 2.01 and 2.01 for 0087780.

- A heap of their own for the idle threads, in an exclusive arena, was not built. As I recall mimalloc 2.0, making one allocates from the thread's first heap, and so would take the warm segment anyway.
- At first only apply stepped over. The checkpoint's thread then took 13,000 page faults in 14 s, against 5.
- Cold segments against warm ones, at twice the capacity: 75, 79 and 75% answered against 75, 81 and 76%. That was before the checkpoint's thread stepped over.

### Its price in the p99

I judged the change by memory and by runs past capacity, and did not compare the p99 at an ordinary load before it landed. That was a mistake.
In turn at 400,000/s, fa29036 had 14.5, 12.6 and 20.4 ms, and 35b8082 had 14.7, 84.5 and 86.5. So four builds then ran for 8 s each, in rotating order.
A run counts as disturbed if the generator's p99 lag was over 0.3 ms, a line that I drew after seeing the runs.

| p99 (ms) | Undisturbed | Disturbed |
|---|---|---|
| fa29036 | 10.8, 10.8, 9.3 | 15.3, 33.0 |
| 44ebe9e | 12.4, 19.9, 22.3 | 25.5, 37.1 |
| 35b8082 | 28.5, 18.3, 15.3, 16.5 | Shed 3% |
| 35b8082, with every segment warm | 11.1, 12.4 | 30.2, 27.6, 23.3 |

The runs are few, but they point at the cold segments. The mechanism was not traced. The fetch threads now meet first touches, and repeats are
just the 1% that sets a p99. RocksDB's direct writes also come from small pages now. The next thing to try is to let the fetch and flush threads step over too, one kind at a time.

The closing runs of 35b8082 were worse in other cases too. Over a minute its p99 was 58, 26 and 31 ms against 12, 26 and 18, in 1.69 GB. Past capacity it answered 72, 73 and 66%
against 82, 75 and 77, with purchases at 63, 54 and 146 ms. With a wiped follower it had 84 and 91 ms, and once shed 1.2%.

The p99 is the figure that counts, so 1153fa8 makes every segment warm again, with 1,792 MiB. In turn with fa29036 on another host, its p99 was then 9.7, 19.9 and 13.5 ms against
8.6, 13.9 and 12.7, and over a minute 10.6, 11.8 and 13.2 against 10.6, 13.9 and 12.6.
