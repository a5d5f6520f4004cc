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
  in that second. The default is 1,792 MiB.
- The load generator has the same problem. Its first second had a p99 of 102 ms at 300,000/s, its
  clients probed for everything, and the leader took that as four repliers that reach no client: it
  sent 54% of the replies itself. The generator now warms its heap, and a replier is benched only if
  it draws far more probes than the median one.

**The price.** An idle replica holds 1.75 GiB. Clusters on one machine are founded with
`warm_bytes = 0`.
