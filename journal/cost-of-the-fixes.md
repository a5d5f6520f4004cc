# What the fixes of 0.2.0 cost a sale

d131133 and 9cf1010 ran in turn, three times each, on an otherwise idle machine with 32 AMD EPYC cores:
`tessera bench workloads/onsale.toml --groups 1 --rate RATE --set duration_s=12`. Every request was answered, and every check passed.

| Rate | Figure | d131133 | 9cf1010 |
|---|---|---|---|
| 100,000 | p50 (ms) | 4.70, 4.58, 4.69 | 4.83, 4.86, 5.26 |
| | p99 (ms) | 8.35, 8.54, 8.48 | 8.64, 9.09, 9.89 |
| | p99.9 (ms) | 15.8, 19.9, 19.1 | 35.1, 19.7, 22.6 |
| | Replicas' cores | 5.09, 5.02, 4.94 | 4.99, 4.98, 5.08 |
| 300,000 | p50 (ms) | 8.96, 8.99, 9.02 | 8.80, 9.21, 9.38 |
| | p99 (ms) | 14.11, 14.37, 14.37 | 14.02, 14.88, 14.72 |
| | p99.9 (ms) | 15.6, 16.4, 16.2 | 15.6, 17.9, 18.2 |
| | Replicas' cores | 5.67, 5.70, 5.61 | 5.61, 5.74, 5.75 |

At 100,000 a second the median wait is 0.2 ms longer and the p99 0.6 ms, each outside the old range. At 300,000 the ranges overlap, and so do those of the cores.
The fixes were timed together, so this does not say which one costs that. The likeliest is the proof's two writes beside each write of the mark. The gateway was not timed.

## At 8a3927aa

The same two commands ran again for d131133 and 8a3927aa, in turn, followed by `scripts/bench-gateway 6 512 1024` and `scripts/bench-restarts 100000 --seconds 18 --runs 1`. Every request was answered, and every check passed.
In the third run of d131133 the virtual machine waited 33 s in all for its host's processors, and in the others 2 to 6 s.

| Load | Figure | d131133 | 8a3927aa |
|---|---|---|---|
| 100,000 | p50 (ms) | 5.29, 5.62, 5.52 | 5.71, 5.55, 5.66 |
| | p99 (ms) | 9.82, 10.75, 10.69 | 10.97, 11.10, 15.55 |
| | Replicas' cores | 5.31, 5.18, 5.07 | 5.44, 5.07, 5.17 |
| 300,000 | p50 (ms) | 9.47, 9.66, 12.19 | 10.21, 9.44, 10.21 |
| | p99 (ms) | 14.97, 15.36, 24.70 | 16.77, 15.20, 17.21 |
| | Replicas' cores | 6.11, 6.00, 6.41 | 6.55, 5.93, 6.36 |
| Gateway, 512 connections | Thousand holds/s | 107, 114, 108 | 111, 108, 112 |
| | p99 (ms) | 11.7, 11.3, 11.3 | 11.2, 11.1, 11.7 |
| Gateway, 1,024 | Thousand holds/s | 138, 133, 131 | 132, 138, 130 |
| | p99 (ms) | 17.6, 17.0, 22.7 | 17.5, 18.9, 19.1 |
| Rolling restart | Longest pause (ms) | 17, 17, 20 | 20, 15, 35 |
| | p99 (ms) | 13.6, 14.0, 12.7 | 10.0, 10.1, 12.7 |

At 100,000 a second the median run's p99 is 0.4 ms longer, outside the old range. At 300,000 it is 1.4 ms longer, inside a range that the slow host widened. The gateway's figures overlap.

## Other operations, at bffe8186

`scripts/time_operations.py`, `scripts/bench-gateway 5 512 --maps 0,8,64,512` and `scripts/bench-starts cut orders@200 events@50 --returning 3` ran for both commits in turn, three times each.
[The timings](figures-of-0.2.0.md#timings) have all the new figures. These are the ones that changed, and the starts.

| Figure | d131133 | bffe8186 |
|---|---|---|
| Importing 249,600 seats on the command line (ms) | 372, 369, 435 | 544, 558, 562 |
| Adding seats from such a file (ms) | 422, 417, 472 | 608, 585, 579 |
| A rename through a gateway (ms) | 1.6, 1.7, 1.5 | 4.3, 5.0, 3.6 |
| First answer after a power cut, with 1.2 GB of state (s) | 2.01, 2.08, 1.98 | 2.19, 1.90, 2.04 |
| Calls that failed in those runs | 0; 686,681; 0 | 0 in each |

No run of seat maps had an error answer, on either commit, so the errors of known j did not come back on an idle machine.

## At 44459711

The on-sale ran again for both commits in turn. Every check passed. The virtual machine waited 1, 1 and 9 s for its host's processors in the runs of d131133, and 67, 48 and 2 s in the others.

| Rate | Figure | d131133 | 44459711 |
|---|---|---|---|
| 100,000 | p50 (ms) | 4.74, 5.25, 5.36 | 5.20, 6.14, 4.58 |
| | p99 (ms) | 8.70, 10.27, 13.05 | 9.86, 25.98, 9.70 |
| | Replicas' cores | 5.11, 5.01, 4.96 | 5.29, 4.98, 4.99 |
| 300,000 | p50 (ms) | 9.12, 9.09, 10.02 | 14.53, 12.38, 9.57 |
| | p99 (ms) | 14.62, 14.85, 19.20 | 6% shed; 22.72; 15.71 |
| | Replicas' cores | 5.92, 5.93, 6.15 | 6.04, 6.38, 5.86 |

The new commit's first two runs are clearly worse, and are the two in which the host was slow. Its third lies inside the old ranges, or below them. One quiet run does not rule out a cost.

## At 0af3c20f

The on-sale ran again at 300,000 a second. Every check passed. The virtual machine waited 90, 79 and 68 s for its host in the runs of d131133, and 132, 66 and 8 s in the others.
The first run of each was void, since the generator fell behind: d131133 shed 25% and 0af3c20f 16%. The p99 of the others was 52 and 28 ms, against 31 and 14 ms. So a slow host does that to either commit.

## At 2149a80e

The same again, and then `scripts/bench-gateway 6 512 1024`, on a quiet host: no run waited for it for as much as 1 s. Every request of the on-sale was answered, and every check passed.

| Load | Figure | d131133 | 2149a80e |
|---|---|---|---|
| 100,000 | p50 (ms) | 4.86, 4.69, 4.43 | 4.83, 4.93, 5.05 |
| | p99 (ms) | 8.80, 9.25, 8.45 | 8.89, 9.41, 9.73 |
| | p99.9 (ms) | 20.0, 19.1, 14.8 | 18.6, 16.1, 24.5 |
| | Replicas' cores | 5.14, 5.21, 4.85 | 5.24, 5.12, 5.11 |
| 300,000 | p50 (ms) | 8.67, 9.12, 8.86 | 8.96, 9.25, 9.57 |
| | p99 (ms) | 13.95, 14.37, 14.11 | 14.30, 14.56, 14.88 |
| | p99.9 (ms) | 16.5, 16.5, 15.5 | 16.6, 16.3, 17.5 |
| | Replicas' cores | 5.59, 5.80, 5.50 | 5.76, 5.76, 5.94 |
| Gateway, 512 connections | Thousand holds/s | 117, 120, 124 | 120, 116, 118 |
| | p99 (ms) | 10.1, 10.4, 11.7 | 10.4, 10.9, 10.8 |
| Gateway, 1,024 | Thousand holds/s | 152, 148, 153 | 156, 144, 150 |
| | p99 (ms) | 15.7, 14.9, 15.0 | 15.5, 16.3, 15.6 |

Between the median runs, the p50 is 0.2 ms longer at 100,000 and 0.4 ms at 300,000, and the p99 0.6 and 0.5 ms. Every pair of ranges overlaps.

## At 2e51f677

The on-sale once more, on the last change of the program. Every request was answered, and every check passed. The waits for the host were 23, 4 and 2 s in the runs of d131133, and 19, 0 and 0 s in the others.

| Rate | Figure | d131133 | 2e51f677 |
|---|---|---|---|
| 100,000 | p50 (ms) | 6.67, 5.98, 4.78 | 4.96, 5.20, 5.42 |
| | p99 (ms) | 26.56, 12.70, 9.02 | 9.86, 9.54, 9.89 |
| 300,000 | p50 (ms) | 9.70, 9.38, 9.47 | 9.95, 9.12, 9.09 |
| | p99 (ms) | 15.55, 15.20, 14.97 | 35.33, 14.46, 14.34 |

The host's noise is larger than any difference here, so the figures at 2149a80e stand for the cost.
